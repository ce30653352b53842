# K452: nobody replaced the copies of a crashed sole heir's bequest

**Found by** a simulation, while [K450](k450-sole-heir.md) was fixed. It was not tried on real processes.

**How it showed.** A relay died, only one custodian had its parcels, and no relay had room to adopt them. That heir passed them on, and died too. While it stayed listed, the others got new disks in turn, each when all were ready. The heads were lost.

**Cause.** A parcel with one voucher may be a liar's gift, so its takers neither passed it on nor waited for it.

**Fix.** While its source is silent, takers offer such a parcel to each other taker that restarts (`restock`). That one's greeting already waits for their next round.

**What was weighed.** If silence counted as removal does, a liar could have its flood copied at will, and keep relays unready. It cannot make an honest relay restart.

**Test.** `TestAnEstateThatNobodyCanAdoptOutlivesItsSoleHeirsCrash` (custody).

**Cost.** What a silent liar gave several takers, and none can adopt, counts as vouched for at a taker that restarts.
