# K76: pages were green while a relay's heads were stuck

**Found by** trying the product as an operator would (`operator/green_while_stuck`).

**How it showed.** Of five relays only one had traffic, and a fork waited 11 minutes at another. Both auditors' pages were green. The relay's page was green for
eight minutes, and again after a restart. Under overload, a relay whose forks had waited nine minutes for receipts showed nothing at all.

**Cause.** Auditors knew only when they had heard a node. The time since a crowd began anew at each start. Nothing watched the receipts.

**Fix.** Each node's poll of its auditors carries its problem in words, and the roll passes that on. A relay is `stuck` after four minutes, and keeps both waits on its disk.
`quiet` now comes after eight minutes at most: with a slow tick it took hours.

**What may be said in public.** The want of a crowd depends on no head. The want of receipts does, and the options were:

| Sign | Why, or why not |
|---|---|
| The age of the oldest head | Exact, but in any outage it shows which relay holds a head. It goes to the operator alone. |
| A decoy head, sent by the same road each minute | Shows nothing of clients' heads. Not built: it would count as a head from clients, and would have to be exempt wherever a settled head is done. |
| No receipts for the heads that the relay hands over as an exit | Chosen. Exits are drawn evenly, so every relay shows it alike. It misses a relay's own backlog. |
| Overdue heads of 50 clients | Chosen, for that backlog. |

**What is left.** A backlog of under 50 clients, behind a road that works for others, is not named at auditors. Where receipts fail, the exits' sign shows that some head is on the road
somewhere, and 49 addresses can learn whether a fiftieth client has a head at a relay. Heads from custody count as a client each. The end of `no-crowd` shows, within 10 s, when a relay released its heads.

**Cost.** A node takes its own status every 5 s. A relay without crowds syncs one small record every 10 s, for eight minutes. `no-receipts` outlasts its cause by up to three minutes, or five after a restart.
A lying relay can keep auditors' pages yellow, under its own name.

**Tests.** In sim: `TestRelaysWithNoCrowdAreNamedWhetherOrNotTheyHoldAHead`, `TestRelaysThatGetNoReceiptsAreNamedWhetherOrNotTheyHoldAHead`, `TestOneStuckHeadShowsToItsOperatorAlone`. In mix: `TestOnlyACrowdsBacklogShows`.
