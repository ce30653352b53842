# E15: a backlog of witness calls stopped a log's pollen for an hour

**Found by** reading, during the fix of [E11](e11-heads-above-the-tip.md), and then shown with real processes.

**How it showed.** A log without a url, with `heads_per_hour = 120`, put 160 heads through witness calls, one at a time. Its next heads were cosigned, but its pollen stood still, and a client kept the current head. A backlog of 60 did no harm.

**Cause.** Each head was the tip for a moment, and took one of the hour's places at the relays. None came free until the hour was over.

**Fix.** When the places are used up, a new tip still goes to the relays if an hour divided by `heads_per_hour` has passed since the last one did (`hasRoomForTip` in `judge/rate.go`). That is 30 s by default.
A tip that comes sooner waits until the log calls again, or a client hands it in. With real processes, either moved the pollen.

**Cost.** In an hour that begins with a burst, relays can get twice the budget in tips of such a log.

**Tests.** `TestThePollenOfAWitnessedLogGoesOnAfterABacklogOfCalls` (sim). `TestPastItsBudgetAWitnessedLogsTipsGoToRelaysAtTheBudgetsPace` guards the bound. Its first draft took the backlog to leave 120 heads at a relay, but it leaves 121, so the test counts them.
