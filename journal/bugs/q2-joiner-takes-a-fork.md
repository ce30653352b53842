# Q2: an auditor that joined took a client's fork for its branch

**Found by** an independent test of the operator's tools.

**How it showed.** A new auditor was started just after its edition was pushed. For a log without a url it called a fork `consistent`, and refused the honest log's calls. No key had been replaced.

**Cause.** The fix for [K24](k24-branch-after-a-lost-disk.md) asked only the auditors whose polls were connected, which were none yet, or another joiner. It took that for "no branch".

**Fix.** An auditor on an empty disk is a newcomer, also over restarts, until it knows which logs have branches. It asks every auditor. "No branch" counts only from one that is no newcomer, or from all of them. Those that find the network new are exempt.

**Cost.** While only newcomers answer and some auditor is silent, a log without a url or a pledge gets 503 for its calls, and its heads stay unresolved. Two marks in the store, and a field in the reply to `mirror.follow/1`; earlier releases ignore both.

**Test.** `TestAJoinerTakesNoForkForItsBranchBeforeAnOlderAuditorHasAnswered` (sim).
