# K921: a relay with a new disk did not wait for a leaving owner

**Found by** reading the code for [K920](k920-a-leavers-third-copy.md), and shown in a simulation.

**How it showed.** While a relay was leaving, the others got new disks in turn, each as soon as all were ready. The leaver was then removed, and its acknowledged head was lost.
That takes all its custodians' disks between two of its renewals, about 3 s. One try on real processes was too slow to lose anything.

**Cause.** A relay that starts greets the owners before it on the ring, and those whose parcels it has. A leaver is not on the ring, and an empty disk names nobody. So the relay was ready before the leaver had missed its copies.

**Fix.** It also greets each leaver whose key holder it is.

**Test.** `TestALeaversHeadsOutliveNewDisksInTurn` (custody) fails without the fix.

**Cost.** A start waits for a silent leaver as for any silent owner, until that is removed at the latest.
