# K450: dormant heads were lost after their sole heir had left

**Found by** an independent test of the fixes in custody, on real processes. [K245's fix](k245-bequeathed-junk.md) caused it, and no release had it.

**How it showed.** Two of three relays crashed while a log was unlisted. Four joined, the third left, and the four got new disks in turn, each when all were ready. The log was listed again, and its acknowledged fork was gone.

**Cause.** The heir passed the parcel on instead of adopting its heads. A parcel with one voucher goes back only to that voucher, so nobody replaced its lost copies. A crowded sole heir's estate went the same way.

**Fix.** An heir adopts dormant heads if a former key verifies them, while all its dormant heads take under 1/32 of its disk share. Their room has grown by as much, so a liar's displace none of its own.
And once a relay is removed, those who have its bequests answer for them.

**What was weighed.** The second part alone does nothing for an heir that crashes. Doing it for a relay that is only leaving or silent would let a liar have its flood multiplied without end.

**Tests.** `TestDormantHeadsOutliveTheirSoleHeir` and `TestAnEstateThatNobodyCanAdoptOutlivesItsSoleHeirsLeaving` (custody) fail without the fix.

**Left.** [K452](k452-sole-heir-crashes.md).

**Cost.** Dormant heads may take half as much room again. What a liar has bequeathed, and no heir can adopt, is copied once it is removed.
