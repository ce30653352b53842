# K471: pollinate exited 0 though it had left a CT log out

**Fixed. Found by** an independent test of this round's fixes, on real processes.

**How it showed.** A trusted root gave a log in use a second address. The log forked, and each run exited 0.

**Cause.** K363's fix leaves out all logs of such a key, with only a note.

**Fix.** `pollinate` exits 1 if it would have fetched such a log, or if its state has it in use.

**Cost.** Exit 1 stands where the last release gave 4, and `verify` refuses evidence against that log until a list has it once. A list does not show whether two addresses are one log, and taking them for one proves false forks.

**Tests.** `TestPollinateGivesNoAllClearForACTLogThatItLeavesOut` (cli).
