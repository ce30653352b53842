# K66: a malicious relay can acknowledge and drop

**Found by** the threat model.

**How it showed.** The victim's fork comes out only after its client's next round.

**What was tried.** The acknowledgement could carry the custodians' signatures, but they hold sealed parcels: the relay can show signatures for a parcel without the head, or free it a moment later.
If the client sealed and sent the copies itself, three more relays would learn its address and its head. A relay can also simply not answer, so no proof of storage makes it forward anything.

No relay-side fix can exist: a relay that acknowledges and drops sends the client the same bytes as an honest one that waits for its crowd, which may take any time.

A client that gives each head still unproven after its wait to a second relay was built. It beat one liar within the round, and not two in a row. It was not kept, because it cannot tell a liar from a slow network.
So it doubles the hand-ins just when the network is [behind](k48-overload.md), and shows every waiting head, a tag too, to a second relay from the same address.

What can be done is not to believe it. The client lets a head go only on a proof to a cosigned head, and starts each round at another relay.

**What is left.** Each malicious relay that a client meets costs it a round.

**Tests.** `TestLyingRelayCannotTakeTheEvidence` and `TestRoundsRotateAcrossRestarts` (client) hold the bound. `TestARelayThatAcknowledgesAndDropsCostsNoRound` shows the bug.
