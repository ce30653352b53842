# L6: `check` failed a healthy relay of a network with over 256 logs

**Found by** an independent test of the clients.

**Cause.** It handed the whole pollen back in one request, and got 413.

**Fix.** It hands back the first eight heads, which fit at any length.

**Cost.** None.

**Tests.** `TestTheHandInFitsHoweverManyLogsThereAre` (internal/command/checkup).
