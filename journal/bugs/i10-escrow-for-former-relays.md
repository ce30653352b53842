# I10: after a relay was replaced, two crashes lost acknowledged heads

**Found by** an independent test of directory changes, on real processes.

**How it showed.** One of four relays was replaced while 400 heads waited for a crowd at another. All said ready. Then the owner and one custodian were lost, or replaced by the next edition,
and none of the 400 reached an auditor. Five relays did the same, and so did seven that became six. With few heads it took a second edition within 4 s.

**Cause.** An epoch leaves a large or young parcel alone if it has its copies. With 4 to 6 relays two copies are enough only with escrow, which is for the keys at the parcel's sealing: the new relay
could not help to open it. A parcel from seven relays had no escrow at all. Holders were counted by name, so one with a new key still counted. And the relay said ready after one epoch, whatever that had passed over.

**Fix.** Each record notes the directory that it was sealed under. It is not whole once a key that it counts on has left: a holder's, or any relay's if either directory uses escrow.
The relay is unready while it has such a record, which also covers a parcel that was in flight during the edition. Parked heads are in the same parcels.
Every start reseals all parcels, so those that an earlier release stored get new escrow at the upgrade. [I14](i14-ready-with-stale-escrow.md) covers a start at which that fails.

**What was weighed.** Resealing everything at every removal is simpler, but in a large network every relay would rewrite its whole custody for a relay that held none of it.
A relay that only joins needs no resealing, since those with escrow are all still there.

**What is left.** A relay of an earlier release has the bug for its own parcels until it restarts.

**Cost.** An edition that removes a relay makes each owner that counted on it rewrite those parcels once. Ready can come one epoch later. No format changes.

**Tests.** `TestOneCopyAndANewRelayOpenEveryParcel`, `TestParcelsGetEscrowWhenSevenRelaysBecomeSix` and `TestAParcelInFlightDuringAnEditionIsSealedAgainBeforeReady` (custody) fail without the fix.
On real processes, one run each lost nothing: four relays with two crashes, a new key and then a second edition, five relays, seven to six, and young parcels.
