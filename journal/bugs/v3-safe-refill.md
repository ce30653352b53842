# V3: a relay on a new disk did not get its deposits back

**Found by** an independent test of the fixes of custody, on real processes.

**How it showed.** One of three relays got a new disk and said ready. Then the two others and the auditors lost theirs. If that came at once, all 500 deposited heads were gone. If it came later, and the safes had overflowed, 453 were.

**Cause.** A [safe](k15-held-heads.md) refilled only from the homes, some seconds after the start, and `/readyz` did not wait. Homes give every head without a proof, also those that were never deposited, and these took the room.

**Fix.** After each start a safe first copies from the safes of the relays that share its spots, and `/readyz` waits for that.
Those heads may take two thirds of the safe for one log, where a new deposit has half: the neighbours' safes differ a little, and new deposits come meanwhile.

At first a neighbour that was silent for 3 s, or ran 83d7ee1, was passed by. With both neighbours down, a new disk said ready with an empty safe, and the loss of the other disks then cost 20 of 20 heads on real processes.
Now a new disk has a mark until all but f neighbours have given, or the homes have. If an arc's other keepers may all be silent, the homes' heads get only a sixth of the safe, and count only if they all fit: the rest is for the neighbours' deposits.
A used disk still passes silent neighbours by, so a restart needs no auditor.

**What was weighed.** A mark on each deposited copy at the homes needs a new format, and a second message for each head. Always waiting for the homes would tie a relay's readiness to the auditors, and to a scan of all their copies.

**Cost.** One peer method, and one key that earlier releases ignore. Each start reads the neighbours' deposits, which [was slow at first](a4-slow-restart.md). A neighbour that is passed by delays `/readyz` by 3 s.
A new disk with over f silent neighbours stays unready while the auditors are away too, or have too many unproven heads. Hand-ins do not wait.

**Tests.** `TestFullSafesKeepTheirDepositsThroughNewDisksInTurn`, `TestANewDiskInALargerRingHasItsDepositsWhenItIsReady`, `TestANewDiskAmongSilentNeighboursIsNotReadyWithoutItsDeposits`,
`TestHomesTakeNoRoomFromTheDepositsOfSilentNeighbours` and `TestDeadNeighboursKeepNoRelayUnreadyThatHasItsDeposits` (sim).
