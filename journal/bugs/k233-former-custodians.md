# K233: former custodians said ready with an absent owner's last copies

**Found by** an independent test of editions, on real processes.

**How it showed.** A relay stopped for a new disk, and meanwhile an edition gave it other custodians. All said ready. The former custodians were deleted, or got new disks, and its fork was lost.

**Cause.** The owner asked only its present custodians. The former ones sat out its leave in silence, and answered only for removed owners.

**Fix.** A custodian knows under which [layout](k230-large-parcels-stay.md) each parcel came. Under another, the parcel is **misplaced**: the custodian reminds its owner, and is unready until
it is freed or inherited. An owner that is still at work a lease later answers for it instead. The last layout with nothing misplaced is stored, so a restart forgets nothing.

**What failed.** An owner often gets an edition before its custodians, whose newest parcels then looked misplaced for an epoch. Each parcel now comes with its layout.
Having a new disk ask every relay was rejected: it does nothing for an owner that stays away.

**Tests.** `TestFormerCustodiansAnswerForAnOwnerThatIsAway` (custody) fails without the fix. `TestAnOwnerThatFreesNothingHoldsAnEditionUpForALease` bounds the wait.
`TestRandomStepsAsSoonAsAllAreReadyLoseNoParcel` lost heads with 4 of 40 seeds at a584703. Made stricter, to ask only two relays before a new disk, it lost none with 240 seeds after these fixes.

**Cost.** If an edition changes the relays during an owner's leave, its custodians are unready until it is back, or for two minutes. Each parcel's message grows by 24 bytes.
The store gains one key. Without it, as at the first start after an upgrade, a relay may be unready for about a lease longer.
