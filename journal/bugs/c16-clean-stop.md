# C16: a new disk did not wait out the lease of an owner that stopped cleanly

**Found by** reading the fix of [D7](d7-custody-in-turn.md), and shown on the simulated clock.

**How it showed.** A relay stopped cleanly with heads that waited for a crowd, and lost its disk. All its custodians got new disks within two minutes, each once the last said ready. The heads were lost.

**Cause.** The custodians give such an owner two minutes before its heirs take over. A new disk had forgotten that request, and waited only for the usual lease and an epoch.

**Fix.** A relay that learns that its disk has lost copies asks each silent owner's usual custodians how much of the two minutes is left, in a new call, `custody.leave/1`. It believes the longest time that f+1 of them give, and stays unready until the heirs have had their turn, or the owner is back or removed. So the first new disk waits while all other copies still exist, and nothing has to be passed on.

**What was weighed.**

- Waiting two minutes for every silent owner would make each new disk beside a dead relay unready for that long.
- The greeted owners could tell of the leases that they hold as custodians. In a large ring, replaced in ring order, all that would know have new disks themselves. And one liar would be believed.
- A new disk could ask the custodians to end the long lease. Then one liar could show a restarting relay's heads to its heirs.

**Cost.** Beside a relay that has just stopped cleanly, a disk that has lost copies is unready for up to two minutes and an epoch, instead of 18 s. It takes hand-ins meanwhile. An owner that asks for the long lease and then keeps silent can cause that wait by itself. Any node of the network can ask whether a relay stopped cleanly.

**Tests.** In custody, `TestDisksReplacedInTurnWaitForAnOwnerThatStoppedCleanly` (3, 4, 9 and 16 relays) and `TestANewDiskWaitsForALeaveOnlyUntilTheOwnerIsBack` fail without the fix. `TestALeaveDoesNotDelayAPlainRestart` and `TestOneLiarCannotInventALeave` bound the wait. On real processes, with three relays and a lease of 6 s, a fork was lost without the fix. With it the first new disk was ready after 63 s, and the fork was proven.

## Heirs that come late

The question was asked once, and only about a clean stop. `TestANewDiskWaitsForHeirsThatAreLate` lost a head in both of its cases:
the last custodian missed the question, or it restarted twice and so counted the silence from zero.

`custody.leave` is gone. The new disk now keeps asking whether the fellows have yet to inherit something that it lacks
(see [C12](c12-slow-swaps.md)), so the reason for their delay does not matter. One fellow is believed for a lease and an epoch,
and more than may lie for two minutes and an epoch. A fellow that falls silent keeps its last answer.
One that never answers is down, and its loss counts together with the others.
