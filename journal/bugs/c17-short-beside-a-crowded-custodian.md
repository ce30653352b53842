# C17: an owner stays short of copies beside a crowded custodian (open)

**Found by** repeated runs of [C14](c14-stand-ins.md)'s test, which failed in one run of seven. It shows as often without C14's fix.

**How it shows.** Of three relays, one has a small `disk_budget` that is nearly full of another's parcels. That owner's epochs find too few custodians on and off, and in 12 of 33 simulated runs for good within 20 minutes.
Its status says `short_of_copies`. No head was lost. With the usual budget at all three, 0 of 31 runs showed it. It was not tried on real processes.

**Cause, by reading.** An epoch stores new parcels before it frees the old ones, and the custodian has no room for both.

**Why it is open.** There was no time for a fix. Give every relay of a small network the same budget.

**Test.** `TestACustodianWithRoomForOneSetOfStandInsKeepsIt` (custody) is marked for this symptom. It still fails if no epoch succeeds, or if the owner is short once all have room.
