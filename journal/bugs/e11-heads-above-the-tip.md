# E11: heads above the tip stopped the pollen of a witnessed log for an hour

**Found by** an independent test of the fix of [A9](a9-replays-stop-witnessed-pollen.md), with real processes.

**How it showed.** An honest log without a url could not reach its witnesses for a while. One client handed in its 160 heads of that time, oldest first. The log's next heads were cosigned, but its pollen stood still.

**Cause.** Unproven heads above the tip took the log's `heads_per_hour` places at the relays. They did not count against a smaller tip, but did once the tip had passed them. Further signatures of the tip's own tree did the same.

**Fix.** The first head of a new tip is held back only by earlier tips, each size counted once (`hasRoomForTip` in `judge/rate.go`).

**Cost.** Relays can get the hour's tips on top of the other heads that the budget admits.

**Left.** Each tip still takes a place, which is what bounds the relays' stores. So a backlog that is put through witness calls one head at a time, with valid proofs, uses up the hour's budget. That stopped the pollen too, until [E15](e15-backlog-of-calls.md).

**Test.** `TestHeadsThatUseUpTheBudgetDoNotStopThePollenOfAWitnessedLog` (sim). `TestRelaysGetNoMoreTipsOfAWitnessedLogThanItsBudget` guards the bound.
