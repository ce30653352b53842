# C14: an owner that was short of custodians freed the only other copy of acknowledged heads

**Found by** an independent test of custody under disk replacement, on real processes. e42b60d has it too.

**How it showed.** Of three relays, one was dead and one had a new disk. That one was restarted, and its owner then told it to delete its copy. The owner died a second later, and 100 of 100 heads were lost.
A custodian with room for only one copy of the owner's heads needed no restart: every second epoch left it a part.

**Cause.** With too few custodians, each epoch seals stand-ins, which never become durable. So they counted as parcels that had promised nothing, and the next epoch freed them once their successors were on the owner's own disk.

**Fix.** A stand-in that reached f+1 custodians is freed only when its successors have too. One that did not is freed as before, so nothing piles up while custodians are away.

That alone left a crowded custodian unready after a restart, because the greeting wanted it to hold the latest stand-ins, for which it has no room. The owner now counts the ones that it has kept.

**What was weighed.** Waiting for every custodian that holds the stand-in: one that always confirms after the epoch has ended would have them pile up.
Not resealing at all: it changes which parcel a head relies on, and was too large a change to check.

**What is left.** The successors may be at other custodians than the stand-in, or at just f+1 where it had more. The heads can then still be opened without the owner's disk, but may have fewer copies until the next epoch.
`TestACustodianThatReturnsKeepsItsStandInUntilItHasTheNext` (custody) is expected to fail: of two custodians that are up in turn, the one that returns drops its stand-in before it has the next.

A rule that keeps a stand-in while one of its holders lacks the successors was built. It ended that symptom, and the other two tests of stand-ins passed. It was backed out, since it has the pile-up named above.
To count only holders that are down should bound that. That variant was not built.

Owners of earlier releases keep the old rule.

**Cost.** While short of custodians, an owner keeps the stand-ins that a custodian has beside the latest ones. A crowded custodian's share for that owner stays nearly full. No format or message changes.

**Tests.** `TestStandInsOutlastARestartOfTheirCustodian` and `TestACustodianWithRoomForOneSetOfStandInsKeepsIt` (custody) fail without the fix.
Their first versions looked at the disks four times an epoch, and mostly missed the gap, which a hurried epoch can close in a beat.
