# F5: a state file that was moved during the wait hid a conflict

**Found by** an independent test of the clients. The fix of [M2](m2-long-lock.md) caused it.

**How it showed.** `pollinate` verified evidence against its own head, exited 0, and kept neither.

**Cause.** After the wait the round took the file's state for its own, and a head that was gone for one that another run had proven.

**Fix.** Unless the file has counted a later round, the run puts its heads and evidence back. It always keeps its list of logs, so a fork is at least reported as news.

**Cost.** None.

**Test.** `TestARoundWhoseFileIsMovedOrRestoredKeepsItsHeadAndReportsItsFork` (client).
