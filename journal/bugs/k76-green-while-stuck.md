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
| No receipts for the heads that the relay hands over as an exit | Built first, and removed. With the road closed, it showed at every relay whether some head was pending. |
| Overdue heads of 50 clients | Built first, and removed. With 49 addresses, a log could learn whether a fiftieth client had a head at that relay. A secret threshold would only make that rarer. |
| A probe with no head, to one of the relay's auditors | Chosen. It fails if the road is closed, or if the auditor says that it is swamped. It reads nothing of the relay's pool. |

The first fix's test gave a head to one relay and compared it with the others. It never compared a network that had a head with one that had none, and so passed.

**Measured.** With 12 relays and 4 auditors on one core, and 300 hand-ins a second, every relay that answered said `no-receipts` 330 s after the load began, and an auditor named them (one run).

**What is left.** A relay's own backlog, behind auditors that keep up, is told only to its operator: any public sign of it would count pending heads.
An auditor judges itself by the offers that reach it, which its `from_clients` counts anyway, and which name no relay. The end of `no-crowd` shows, within 10 s, that a relay has had a crowd.

**Cost.** A node takes its own status every 5 s, and a relay makes one small call every 10 s. A relay that waits syncs one small record as often, for eight minutes. `no-receipts` outlasts an overload by up to two minutes.
A lying relay can keep auditors' pages yellow, under its own name.

**Tests.** In sim: `TestRelaysWithNoCrowdAreNamedWhetherOrNotTheyHoldAHead`, `TestRelaysThatGetNoReceiptsAreNamedWhetherOrNotTheyHoldAHead`, `TestAnOutageLooksTheSameHoweverManyHeadsArePending`, `TestOneStuckHeadShowsToItsOperatorAlone`. The test of a swamped inbox went with the old road, which had the inboxes.
