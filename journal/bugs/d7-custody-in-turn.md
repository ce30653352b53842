# D7: new disks in quick turn lost heads that were still in custody

**Found by** an independent test of upgrades and disk replacement, on real processes.

**How it showed.** Four relays with a lease of 60 s got new disks, each once the last said ready, 0.2 to 0.9 s apart. In three runs, 9 of 125, 15 of 111 and 8 of 135 acknowledged heads were at no auditor 45 s later.
They had been acknowledged just before, by the relay that was wiped last. The default lease only narrowed the gap.

**Cause.** A relay waited for its own parcels, and not for the copies that it held for others. It only reminded their owners, which act up to a beat or an epoch later. By then all custodians, and the owner, could have new disks.

**Fix.** The reminder says how long the custodian has been up, and has an answer. The owner says "mending" until it has a lease report from after that start, and no acknowledged parcel that the report lacks is short of copies.
The relay asks until no owner says so. This happens at every start, since a backup looks like an intact disk. An owner with too few custodians is content once this one has the heads again.

The same mistake lost a dead owner's heads, when its custodians were replaced within its lease. So once any owner says that the disk lost a copy, the relay also waits for silent owners, for a lease and an epoch.
That time also bounds the wait for f liars, and for an owner that cannot call back. The answer of an earlier release is empty, which reads as "done".

**What was weighed.** Resealing every parcel that lost a copy is not needed: each ready relay leaves every parcel with the copies that an acknowledgement needs. Always waiting for silent owners would slow every first start, and every restart beside a dead relay.

**What is left.** Earlier releases neither give that answer nor wait for it. An owner that stopped cleanly keeps its lease for two minutes, which a new disk does not wait out: its heads are lost if its own disk and all its custodians' go in that time.

**Cost.** Ready comes a beat or two later, or up to an epoch if parcels must be sealed again. Hand-ins do not wait. The four disks above take about 7 s, and took 1 s.
A relay that lost its disk beside a dead relay, or that starts with all its owners down or beside a liar, is unready for 18 s, or 70 s with a lease of 60 s. An owner that neither answers nor refuses costs each start 5 s.

**Tests.** `TestWipingRelaysInTurnLosesNoHeadInCustody` (sim). In custody, `TestAReadyCustodianLeavesEveryHeadWithItsCopies` and `TestDisksReplacedInTurnWaitForASilentOwner` fail without the fix;
`TestACustodianGetsItsCopyBackFromAnOwnerThatIsShortOfOthers` and `TestNoOwnerKeepsARestartedCustodianUnready` bound the wait. On real processes the case above lost nothing in two runs.
