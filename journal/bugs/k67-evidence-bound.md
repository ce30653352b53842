# K67, L10: evidence stops at 4,096 pieces a log

**Found by** reading the design, and L10 by an independent test of the clients' tools.

**How it showed.** A log's later forks get no stored evidence. Worse, anyone with one forked head could use up the room, by pairing it with honest old heads.

**Cause.** The bound, and that an honest head which the mirror cannot judge yet counted as news.

**Fix.** A piece that names a known fork, and sets no head against the branch for the first time, may use only half of the room. The rest takes a new signature of the log for each piece.

**What has no fix.** A log can sign without end, and a disk is finite, so some fork must go without stored evidence. Dropping old pieces instead would take back reports.
Past the bound the log stands reported everywhere, and a victim's receipt still carries its evidence. Unresolved heads have the same dilemma; auditors keep them all, and can fill their disks.

No other bound does better. Any two pieces against one log prove the same claim, so a further piece only names a further head. A bound of n pieces, chosen by any rule, leaves out the fork n+1,
and the log makes that one for the price of a signature. Choosing by age lets it push a victim's piece out, and choosing by hash lets it search for a head that is left out. Keeping the first n is the only rule that never takes a report back.
With no bound, a log could fill the disks of all relays, and so hide the forks of other logs. What the promises need survives the bound: every auditor holds each further head as `conflicting`,
beside the hashes of the branch, from which its evidence is made again for each hand-in.

**Cost.** None measured.

**Tests.** `TestPairingOneForkWithManyHeadsLeavesRoomForTheNextFork`, and `TestEveryForkOfAStormHasItsEvidence`, which is expected to fail (ledger).
