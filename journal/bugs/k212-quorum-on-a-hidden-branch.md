# K212: a quorum that cosigns a hidden branch takes a victim's head

**Open.** Known from the docs or the journal of a584703. No fix has been tried since.

A colluding relay proves the victim's head to a head of the same branch that a quorum has cosigned. The client lets go, and its next round brings an honest relay nothing.

**Cause.** A client takes a quorum's cosignatures to mean that a head is public.

**Expected to fail:** `TestAQuorumThatCosignsAHiddenBranchCannotTakeAVictimsHead` (client).
