# C11: auditors on new disks miss tagging while the checkpoint stays below their tip

**The log is now shown with the rate `unknown`,** as in [K30](k30-tags-not-caught.md). That it is not reported is the cost of the fix for [J3](j3-two-stale-answers.md).

**Found by** an independent test of the latest fixes, with real processes.

**How it showed.** A log's checkpoint stayed at 1000, and a witness call took the tip to 1001. Every auditor got a new disk. The log then signed 240 heads in 25 s with `heads_per_hour = 60`, and was not reported. f14c0f3 reports it, and so do auditors that keep their disks or see a checkpoint that lags but moves.

**Cause.** Answers below the tip that a start found date nothing, with no time limit. So a new disk's timeline has no mark, and no poll shows the heads to be of the present hour.

**What failed.** Believing such answers after ten minutes. That dated the sizes, and got an honest log reported: one behind a stuck cache, whose past was replayed as hand-ins and a witness call.

**Why no rule for a new disk can work.** In both runs the auditor gets the same things: a pledge, a checkpoint just below it that never moves, and larger heads without signed times. In one the log signs those heads now, and in the other it signed them over the last day. Anyone can replay a witness call, and a log chooses its own headers and when its tiles appear. So a rule that reports the first log reports the second.

**What might.** A kept disk differs by one fact: when the checkpoint first had that size. Keeping that date with the pledge would change what keepers sign for and store, beside older versions, and was not built. The time on a polled head at the relays is no substitute, since stale answers are published too.

**Tests.** `TestACheckpointThatStaysBelowTheTipDatesNothing` (mirror). `TestACacheThatStaysBelowANewDisksTipGetsNoLogReported` (sim) is the honest run, and expects `unknown`.
