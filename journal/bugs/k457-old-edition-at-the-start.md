# K457: a new disk that began with an old edition waited for dead relays

**Found by** an independent test of the fixes in custody, on real processes. [K230's fix](k230-large-parcels-stay.md) caused it, and no release had it.

**How it showed.** Two of four relays were dead. A third got a new disk, with a `directory` file from before the fourth had joined, and stayed unready.

**Cause.** It took catching up for a change of layout, which only an epoch with all its copies ends.

**Fix.** The layout with which a relay catches up counts as its first. Each parcel that it gets back is still judged by [its own](k451-restart-after-a-new-log.md).

**Test.** `TestANewDiskThatBeginsWithAnOldEditionWaitsForNoDeadRelay` (custody) fails without the fix.

**Cost.** None known.
