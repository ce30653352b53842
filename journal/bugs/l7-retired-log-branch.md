# L7: an auditor on an empty disk took a known fork of a retired log for its branch

**Found by** an independent test of the clients.

**How it showed.** After a new disk, or on joining, an auditor called the fork `consistent`. Honest clients were told that their heads conflict.

**Cause.** That of [K24](k24-branch-after-a-lost-disk.md), since a retired log is not polled. Also, the second head of any piece of evidence could begin a branch.

**Fix.** As for K24. Evidence no longer begins a branch.

**Cost.** As for K24.

**Test.** `TestAnAuditorOnAnEmptyDiskKeepsTheBranchOfARetiredLog` (sim).
