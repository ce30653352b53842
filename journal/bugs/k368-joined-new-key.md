# K368: a joined bundle under a new key was dropped in silence

**Fixed. Found by** an independent test of the clients and connectors, on real processes.

**How it showed.** `pollinate` exited 0 for a checkpoint and a forked bundle in one file, and looked for no newer directory.

**Cause.** A part that failed was no error if the whole file opened as its first checkpoint.

**Fix.** That of [K263](k263-joined-files.md).

**Cost.** None.

**Tests.** `TestAJoinedHeadUnderAnUnknownKeyIsAnError` (headfile).
