# D2: after a log's key was replaced, an auditor on an empty disk took a fork for its branch

**Found by** an independent test of the fixes to witnessing.

**How it showed.** A log without a url lost its old key before it had called under the new one. A wiped or new auditor then called a client's fork `consistent`, and refused the honest log. The fork was still reported.

**Cause.** The fix for [K24](k24-branch-after-a-lost-disk.md) skips a pledge or a peer's tip whose signature no longer verifies, and so found no branch.

**Fix.** The pledge still names its tree. Such a branch now begins only at a head of that tree, at one proven from it, or at another auditor's tip.

**Still open** for an auditor that has no pledge. It could read the tree from a peer's tip without verifying it. That was rejected: one lying auditor could then keep a new log from ever getting a branch.

**Cost.** Until one of those heads comes, the log's heads stay unresolved at that auditor. For a retired log that may be for good.

**Test.** `TestAnEmptyDiskTakesNoForkForItsBranchAfterALogsKeyIsReplaced` (sim). Its case of a new auditor is marked as a known bug.
