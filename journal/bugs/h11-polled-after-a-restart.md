# H11: a retired log that had answered was polled again after a restart

**Found by** an independent test of the fix for [E14](e14-retired-log-down-at-first.md), which had caused it. No release has it. **Fixed.**

**How it showed.** Clients brought 40 more signatures of a retired log's last tree, the log went away, and the auditors restarted. All polled it from then on.

**Cause.** After a start, only a polled head among the 16 largest showed that the log had answered.

**Fix.** The stored dates of the auditor's own polls show it too. This costs nothing.

**Test.** `TestARetiredLogThatHasAnsweredIsNotPolledAfterARestart` (sim).
