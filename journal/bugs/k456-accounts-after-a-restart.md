# K456: each restart gave a liar more of a custodian's disk

**Found by** an independent test of [K248's fix](k248-filled-custody.md), with one lying relay among 20.

**How it showed.** The liar opened 64 accounts of made-up owners in each of a relay's lives, and then filled them all: 1,302 MiB of a budget of 800.

**Cause.** Who had opened an account was known only in memory, so no bound applied to a restored one.

**Fix.** An unlisted owner's account without parcels is charged to whoever brings the next. No further one is taken on while as many restored ones have parcels as there are relays. Storing the sender would have needed a new format.

**Test.** `TestRestartsGiveMadeUpOwnersNoMoreRoom` (custody) fails without the fix.

**Cost.** Over several restarts a liar can take those places. That relay then refuses the escrow of a removed owner of which it has no parcel, and another must open it.
