# K38: other relays could read pending heads

**Found by** an independent test of privacy, and the docs' own limits.

**How it showed.** Below seven relays, one relay opened its neighbours' parcels and could fake their crowd. A custodian that alone could not reach a living owner gave its share away. Heirs read the heads of a relay that was only cut off.

**Cause.** One share opened a parcel in a small network, and each custodian judged silence alone.

**Fix.** The redesign brought [escrow](custody-escrow.md) and two crowds for a round, from four relays on. Now a custodian also asks the owner through other relays before it gives a share away.
The owner signs that it is at work and knows each of those parcels, and says which are freed.

**What was tried.** A vote of the other custodians would let liars keep a dead owner's heads from its heirs. It would also keep the lease of a wiped owner that cannot reach its last copy. The signature has neither fault.

**What is left.** Nobody can tell a relay that is cut off from all others from a dead one. Heirs that waited for proof of death would lose a dead relay's forks, so they read both, though no address, and release them only with a crowd.
With three relays, the one that survives two crashes must be able to open the parcel, so it can do so at any time. Shares at auditors would avoid that, but make the first promise depend on auditors, which may all be down.

**Cost.** One peer method, used only after a lease of silence, at the same time as the last call to the owner.

**Tests.** `TestACustodianThatAloneCannotReachAnOwnerKeepsItsShare`, `TestALiarCannotSpeakForADeadOwner`, `TestNoDetourKeepsTheLeaseOfAnOwnerThatLacksTheParcels` and `TestFromFourRelaysOnItTakesTwoToOpenAParcel` (custody).
`TestNoOtherRelayReadsTheHeadsOfOneThatIsOnlyCutOff` and `TestNoneOfThreeRelaysOpensAnothersParcel` show what is left.
