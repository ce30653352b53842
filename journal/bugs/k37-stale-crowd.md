# K37: a head left on crowds that had ended before it came

**Found by** an independent test of the relay (`relay/stale-crowd`).

**How it showed.** A relay's link was delayed by 21 s. A lone client's head then left on the late reports of other relays' crowds.

**Cause.** Reports had no date.

**Fix.** The redesign's [rounds](../mix-rounds.md) count a cutoff from when the relay sent its question, and date each report by the gatherer's clock. Delay can only free less.
The script could not run against them, since it looks for an old head in `/v1/feed`. Asking `/v1/heads`, it passes now and still fails at b7e22d2.

**Cost.** None beyond that of rounds.

**Tests.** `TestLateNewsFreesOnlyWhatCameBeforeTheRound`, `TestAReportThatALiarKeptBackFreesNoLaterHead` and `TestReportsThatWaitedAtAPausedGathererFreeNoLaterHead` (mix).
