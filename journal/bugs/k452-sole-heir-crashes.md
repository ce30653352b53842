# K452: nobody replaces the copies of a crashed sole heir's bequest

**Open.** Found by a simulation, while [K450](k450-sole-heir.md) was fixed. It was not tried on real processes.

**How it shows.** A relay dies, only one custodian has its parcels, and no relay has room to adopt them. That heir passes them on, and dies too. While it stays listed, the others get new disks in turn, each when all are ready. The heads are lost.

**Cause.** A parcel with one voucher may be a liar's gift, so its takers neither pass it on nor wait for it. Removing the dead heir from the directory ends that.

**Why it is open.** A liar can fall silent at will, so silence cannot count as removal does. A fix needs a bound on what honest relays copy for one silent relay, and was not tried.

**Test.** `TestAnEstateThatNobodyCanAdoptOutlivesItsSoleHeirsCrash` (custody) is expected to fail.
