# D7: new disks in quick turn lose heads that are still in custody

**Found by** an independent test of upgrades and disk replacement, on real processes. The bug is open.

**How it shows.** Four relays with a lease of 60 s get new disks, each once the last says ready, 0.2 to 0.9 s apart. In two runs, 9 of 125 and 15 of 111 acknowledged heads were at no auditor 45 s later.
Those looked at had been acknowledged just before, by the relay that was wiped last. With 3 s between the relays, or the default lease, those runs lost nothing.
The simulation replaces disks faster. Over 20 starting moments it lost the head 20 times with a lease of 60 s, and twice with the default.

**Cause.** `Custody.Problem` waits for a relay's own parcels, and not for the copies that it held for others. It only reminds their owners, which act later. A trace of the simulation shows these steps:

1. The first custodian is wiped. The owner strikes its copies and hurries an epoch. But `survey` leaves the young parcel alone, since the two copies left still count as whole.
2. The other two are wiped, and remind the owner. Its links are asleep for a beat, a sixtieth of the lease, so it learns nothing. Both say ready.
3. The owner is wiped, with the last copy.

**The fix to try.** Keep a relay on a new disk unready until the owners that it greets have replaced their copies. An owner would say so once a lease report after the reminder has been followed by an epoch that made its copies.
That epoch must also reseal each parcel that lost a copy, or the last losses still count together. The relay must not wait for ever on f liars, a dead owner, or an earlier release, which cannot give that answer.
Readiness would come up to an epoch later.

**Why it is open.** That changes the peer protocol and readiness, and there was no time to test it. No fix was tried. Two smaller ones were weighed:
resealing at the first lost copy, or a shorter beat, only narrows the gap; a fixed wait before ready slows every start, and proves nothing about a busy owner.

**Until then,** leave 15 s between one relay's ready and the next disk, or a sixth of the lease and a few seconds if that is more.

**Test.** `TestWipingRelaysInTurnLosesNoHeadInCustody` (sim). Its cases without a rest are marked as expected to fail. Those with 15 s between the disks must pass.
