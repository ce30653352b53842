# C16: a new disk does not wait out the lease of an owner that stopped cleanly (open)

**Found by** reading the fix of [D7](d7-custody-in-turn.md), and shown on the simulated clock.

**How it shows.** A relay stops cleanly with heads that wait for a crowd, and loses its disk. All its custodians get new disks within two minutes, each once the last says ready. The heads are lost.

**Cause.** The custodians give such an owner two minutes before its heirs take over. A new disk has forgotten that request, and waits only for the usual lease and an epoch.

**Why it is open.** Three fixes were weighed, and none was built.

- Waiting two minutes for every silent owner would make each new disk beside a dead relay unready for that long.
- The greeted owners could tell of the leases that they hold as custodians. In a large ring, replaced in ring order, all that would know have new disks themselves. So it takes a new call, to the owner's other custodians.
- A new disk could ask those custodians to end the long lease. Then one liar could show a restarting relay's heads to its heirs.

**Test.** `TestDisksReplacedInTurnWaitForAnOwnerThatStoppedCleanly` (custody), marked as expected to fail.
