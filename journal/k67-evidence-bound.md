# K67, L10: evidence stops at 4,096 pieces a log

**Found by** reading the design, and L10 by an independent test of the clients' tools.

**How it showed.** A log's later forks get no stored evidence. Worse, anyone with one forked head could use up the room, by pairing it with honest old heads.

**Cause.** The bound, and that an honest head which the mirror cannot judge yet counted as news.

**Fix.** A piece that names a known fork, and sets no head against the branch for the first time, may use only half of the room. The rest takes a new signature of the log for each piece.

**What has no fix.** A log can sign without end, and a disk is finite, so some fork must go without stored evidence. Dropping old pieces instead would take back reports.
Past the bound the log stands reported everywhere, and a victim's receipt still carries its evidence. Unresolved heads have the same dilemma; auditors keep them all, and can fill their disks.

**Cost.** None measured.

**Tests.** `TestPairingOneForkWithManyHeadsLeavesRoomForTheNextFork`, and `TestEveryForkOfAStormHasItsEvidence`, which is expected to fail (ledger).
