# A wiped auditor dated a fork before it had come

**Found by** `TestFirstSeenOutlivesALostDisk` (sim), in CI. It failed in 8 of 300 further runs.

**How it showed.** After a lost disk, `first_seen` was the time of the honest head, and not that of the fork.

**Cause.** On an empty disk, heads can come back before their evidence. The auditor then makes the evidence anew, and took the time of the head that it was judging. Of two rivals of one size, that can be the earlier.

**Fix.** It takes the later of the two. That costs nothing.

**Later** the test failed once more, with the time of the wipe. Two ways lead there: the head comes back as a home's copy, or the auditor polls its honest rival before that record is back.
The copy's time now counts, and such a poll does not. `TestAForkThatOvertakesItsEvidenceKeepsItsDate` (judge) shows both.

**Test.** The same test, unchanged, passed 600 of 600 runs. It depends on the order of goroutines, so one run without the fix seldom fails.
