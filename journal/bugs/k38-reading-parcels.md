# K38: other relays could read pending heads

**Found by** an independent test of privacy, and the docs' own limits.

**How it showed.** Below seven relays, one relay opened its neighbours' parcels and could fake their crowd. A custodian that alone could not reach a living owner gave its share away. Heirs read the heads of a relay that was only cut off.

**Cause.** One share opened a parcel in a small network, and each custodian judged silence alone.

**Fix.** The redesign brought [escrow](../custody-escrow.md) and two crowds for a round, from four relays on. Now a custodian also asks the owner through other relays before it gives a share away.
The owner signs that it is at work and knows each of those parcels, and says which are freed.

**What was tried.** A vote of the other custodians would let liars keep a dead owner's heads from its heirs. It would also keep the lease of a wiped owner that cannot reach its last copy. The signature has neither fault.

**Three relays: tried and undone.** The one relay that survives two crashes must be able to open the parcel. No head can leave without an auditor anyway, so up to five auditors got shares in escrow, as trustees.
Each gave its share once it had itself found the owner gone. That closed the leak, but an independent test then lost acknowledged forks in four ways: [V1](v1-trustee-ready.md) has two, and [V2](v2-trustee-wiped-owner.md) and [V6](v6-trustee-replaced.md) one each.
Two have a likely repair. But an 83d7ee1 custodian knows no trustee, and says ready with a parcel that it cannot open. And a parcel whose trustees' keys are gone can never be opened, though only two relays crashed.
A lost fork is worse than the leak, so the trustees were taken out before any release had them.

**What is left.** With three relays, each can open the others' parcels.

In any network, heirs read the heads of a relay that is cut off from all others, though no address, and release them only with a crowd. No fix can exist. Take two runs in which a relay acknowledges a fork and then falls silent:
in one it has crashed for good, and in the other it is cut off. All other nodes see the same in both. Promises 1 and 2 make them bring the fork out in the first, and promise 5 makes a relay read it before passing it on. So they read it in the second too.

A network of three bears no liar: one that claims a false crowd closes a round.

**Cost.** One peer method for the detour, used only when an owner is silent.

**Tests.** `TestACustodianThatAloneCannotReachAnOwnerKeepsItsShare`, `TestALiarCannotSpeakForADeadOwner`, `TestNoDetourKeepsTheLeaseOfAnOwnerThatLacksTheParcels` and `TestFromFourRelaysOnItTakesTwoToOpenAParcel` (custody).
`TestNoneOfThreeRelaysOpensAnothersParcel` and `TestNoOtherRelayReadsTheHeadsOfOneThatIsOnlyCutOff` show what is left.
