# V3: a relay on a new disk did not get its deposits back

**Found by** an independent test of the fixes of custody, on real processes.

**How it showed.** One of three relays got a new disk and said ready. Then the two others and the auditors lost theirs. If that came at once, all 500 deposited heads were gone. If it came later, and the safes had overflowed, 453 were.

**Cause.** A [safe](k15-held-heads.md) refilled only from the homes, some seconds after the start, and `/readyz` did not wait. Homes give every head without a proof, also those that were never deposited, and these took the room.

**Fix.** After each start a safe first copies from the safes of the relays that share its spots, and `/readyz` waits for that.
Those heads may take two thirds of the safe for one log, where a new deposit has half: the neighbours' safes differ a little, and new deposits come meanwhile.

**What was weighed.** A mark on each deposited copy at the homes needs a new format, and a second message for each head. Waiting for the homes would tie a relay's readiness to the auditors, and to a scan of all their copies.

**What is left.** A neighbour that is silent for 3 s, or runs 83d7ee1, is passed by. If all are, the homes refill the safe as before.

**Cost.** One peer method. Each start reads the neighbours' deposits, at up to 2,048 a second from each; unmeasured. A neighbour that is passed by delays `/readyz` by 3 s. Hand-ins do not wait.

**Tests.** `TestFullSafesKeepTheirDepositsThroughNewDisksInTurn` and `TestANewDiskInALargerRingHasItsDepositsWhenItIsReady` (sim).
`TestANewDiskAmongSilentNeighboursIsNotReadyWithoutItsDeposits` (sim) shows what is left, and is marked as expected to fail.
