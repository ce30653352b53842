# V2: trustees kept a wiped owner's fork from its heir

**Found by** an independent test of the fixes of custody, on real processes. No release has this bug.

**How it showed.** Of three relays one died, and the owner of a fork came back on an empty disk, with no link to the last copy. All nodes said ready, and the fork never came out.

**Cause.** The trustees of [K38](k38-reading-parcels.md) asked the owner only whether it was at work, and named no parcel. It could not know what it lacked, and said yes.

**Fix.** The trustees are gone. The custodian's own detour names the parcels.

**Cost.** K38 is open again for three relays.

**Test.** `TestTheLastCopyAmongThreeRelaysIsOpenedThoughAuditorsReachItsWipedOwner` (custody).
