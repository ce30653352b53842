# K920: a leaving relay counted its own disk as the third copy

**Found by** an independent test of the operator's tools, on real processes.

**How it showed.** Eight relays shrank to three. All said ready, and the five leavers were stopped and removed. A moment later two of the three lost their disks, and 322 of 606 pending heads were gone.
They were lost, and not late: no disk had them.

**Cause.** A leaver stays the owner of its heads until it is removed. With up to six relays a parcel needs two custodians, since the owner has the third copy. So the removal left two copies until the heirs had sealed them again.
With three staying, the third relay never got one. With four to six, it took custodians that were down or slow.

**Fix.** Where up to six relays stay, a leaver asks them all, and three must sync each parcel and key. Larger networks need four already.

**What was weighed.** The docs count a removal as a loss, which makes these three. But leaving exists so that a removal costs nothing, and any number may leave together.

**Tests.** `TestALeaversHeadsSurviveTwoLossesAtItsRemoval` and `TestALeaverIsReadyWithThreeCopiesAndNoFewer` (custody) fail without the fix.
On real processes the first rerun passed, because the loss depends on which two relays go. With the two that held most, two runs lost 109 and 226 heads before the fix, and none after it.

**Cost.** One more copy of a leaver's parcels. It acknowledges and is ready only while three staying relays are up, as those themselves are after the edition. Where three stay, each can read its pending heads.
