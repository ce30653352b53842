# D2: after a log's key was replaced, an auditor on an empty disk took a fork for its branch

**Found by** an independent test of the fixes to witnessing.

**How it showed.** A log without a url lost its old key before it had called under the new one. A wiped or new auditor then called a client's fork `consistent`, and refused the honest log. The fork was still reported.

**Cause.** The fix for [K24](k24-branch-after-a-lost-disk.md) skips a pledge or a peer's tip whose signature no longer verifies, and so found no branch.

**Fix.** The pledge still names its tree. Such a branch now begins only at a head of that tree, at one proven from it, or at another auditor's tip.

An auditor without a pledge takes that tree from the other auditors, who now name their tip or pledged tree beside the signed head. Its first witness call must be proven from there.

**Wrong guess.** The second part was first rejected, since an auditor that names a false tree keeps a new log from getting a branch. But auditors are trusted to be truthful, and that harm is a missing answer, not a wrong one.

**Cost.** Until one of those heads comes, the log's heads stay unresolved at that auditor. For a retired log that may be for good. The reply to `mirror.follow/1` has a new field. Older auditors ignore it and do not send it, so upgrade before adding an auditor.

**Test.** `TestAnEmptyDiskTakesNoForkForItsBranchAfterALogsKeyIsReplaced` (sim).
