# K38: other relays could read pending heads

**Found by** an independent test of privacy, and the docs' own limits.

**How it showed.** Below seven relays, one relay opened its neighbours' parcels and could fake their crowd. A custodian that alone could not reach a living owner gave its share away. Heirs read the heads of a relay that was only cut off.

**Cause.** One share opened a parcel in a small network, and each custodian judged silence alone.

**Fix.** The redesign brought [escrow](custody-escrow.md) and two crowds for a round, from four relays on. Now a custodian also asks the owner through other relays before it gives a share away.
The owner signs that it is at work and knows each of those parcels, and says which are freed.

**What was tried.** A vote of the other custodians would let liars keep a dead owner's heads from its heirs. It would also keep the lease of a wiped owner that cannot reach its last copy. The signature has neither fault.

**Three relays.** It seemed that the one relay which survives two crashes must be able to open the parcel. It need not do so alone: no head can leave without an auditor anyway.
So up to five auditors have shares in escrow, as trustees. An acknowledgement needs none of them, and they store nothing, so one with an empty disk will do. A trustee sees only headers, and finds the owner gone by itself.
The first version called a parcel unusable while a trustee was still counting, so a relay said ready too early and the next replacement lost a head.

**What is left.** Heirs read the heads of a relay that is cut off from all others, though no address, and release them only with a crowd. No fix can exist. Take two runs in which a relay acknowledges a fork and then falls silent:
in one it has crashed for good, and in the other it is cut off. All other nodes see the same in both. Promises 1 and 2 make them bring the fork out in the first, and promise 5 makes a relay read it before passing it on. So they read it in the second too.

A network of three bears no liar: one that claims a false crowd closes a round. A relay that colludes with a trustee opens parcels.

**Cost.** One peer method for the detour, and two for trustees, used only when an owner is silent. With three relays a parcel is 48 bytes longer for each trustee, and 64 more; the time is unmeasured.
After two of three relays are lost, their heads wait for a trustee or a second relay, and are lost if the keys of all those are.
With real 83d7ee1 nodes, two old custodians opened a new parcel. A lone old one did so only once it and an auditor were upgraded.

**Tests.** `TestACustodianThatAloneCannotReachAnOwnerKeepsItsShare`, `TestALiarCannotSpeakForADeadOwner`, `TestNoDetourKeepsTheLeaseOfAnOwnerThatLacksTheParcels`, `TestFromFourRelaysOnItTakesTwoToOpenAParcel`,
`TestNoneOfThreeRelaysOpensAnothersParcel`, `TestTheLastOfThreeRelaysInheritsOnceAnyAuditorIsUp` and `TestATrusteeGivesNoShareOfAnOwnerThatLives` (custody). `TestNoOtherRelayReadsTheHeadsOfOneThatIsOnlyCutOff` shows what is left.
