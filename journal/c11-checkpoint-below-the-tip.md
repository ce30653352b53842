# C11: auditors on new disks miss tagging while the checkpoint stays below their tip

**Open.** It is the cost of the fix for [J3](j3-two-stale-answers.md).

**Found by** an independent test of the latest fixes, with real processes.

**How it showed.** A log's checkpoint stayed at 1000, and a witness call took the tip to 1001. Every auditor got a new disk. The log then signed 240 heads in 25 s with `heads_per_hour = 60`, and was not reported. f14c0f3 reports it, and so do auditors that keep their disks or see a checkpoint that lags but moves.

**Cause.** Answers below the tip that a start found date nothing, with no time limit. So a new disk's timeline has no mark, and no poll shows the heads to be of the present hour.

**Why it is open.** There was no time to try a fix. To believe such answers after a while brings back J3 for a cache that is stale for longer, and J3 gets an honest log reported. To date the tip instead is no safer: a pledged tip may be of any age.

**Test.** `TestSizesPastACheckpointThatStaysBelowTheTipAreDated` (mirror), expected to fail. It shows the missing date, not the missing report.
