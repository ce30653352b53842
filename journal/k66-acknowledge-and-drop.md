# K66: a malicious relay can acknowledge and drop

**Found by** the threat model.

**How it showed.** The victim's fork comes out only after its client's next round.

**What was tried.** By argument only. The acknowledgement could carry the custodians' signatures, but they hold sealed parcels: the relay can show signatures for a parcel without the head, or free it a moment later.
If the client sealed and sent the copies itself, three more relays would learn its address and its head. A relay can also simply not answer, so no proof of storage makes it forward anything.

What can be done is not to believe it. The client lets a head go only on a proof to a cosigned head, and starts each round at another relay.

**What is left.** Each malicious relay that a client meets costs it a round.

**Tests.** `TestLyingRelayCannotTakeTheEvidence` and `TestRoundsRotateAcrossRestarts` (client) hold the bound. No test is marked, since the drop is the hostile relay's own act.
