# C17: an owner stayed short of copies beside a crowded custodian

**Found by** repeated runs of [C14](c14-stand-ins.md)'s test.

**How it showed.** Of three relays, one had a small `disk_budget` that was nearly full of another's parcels. That owner's epochs found too few custodians on and off, and in 12 of 33 simulated runs for good.
Its status said `short_of_copies`. No head was lost.

**First guess.** An epoch stores new parcels before it frees the old ones, and the custodian has no room for both. So an old parcel's heads now stay together, and each new parcel frees whole old ones. That left 4 failures in 30 runs.

**Cause.** In those, every head already had its copies. The owner took a custodian without room for one that is down, stopped counting its copies, and sealed everything again. That found no room again.

**Fix.** A full custodian is passed over for new parcels, and its copies still count.

**Test.** `TestACustodianWithRoomForOneSetOfStandInsKeepsIt` (custody) passed 60 of 60 runs without its mark. It was not tried on real processes.
