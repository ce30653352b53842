# M1: released clients never got an old head proven by upgraded relays

**Closed: such clients are no longer served. Found by** an independent test of the upgrade, with the released command and with the Go program of the release's manual.

**How it showed.** Heads that were over about an hour old at their first hand-in were `durable`, and never got a proof. The released `pollinate` still held 254 of 256 after seven rounds.
The Go program filled up for good. `Add` then refused a forked head with `ErrFull`, so no auditor saw it.

**Cause.** A relay proves a head in its answer only from recent hashes and public heads. An old head's proof comes with its receipt, and went only to the ticket, which those clients ignore.

**Fix.** If nobody collects a ticket within five seconds, its proofs serve the next hand-in of the same heads from the same address, once. They come from that client's own offer, after its own crowd.
So no other address learns anything, and the relay fetches nothing. A collect withdraws them, so clients that follow tickets keep their privacy behind a shared address too.
With the released `pollinate` and four relays, all 256 heads were let go in the fourth round, and the forked head was kept. In a simulation the proof still worked after four hours.

**What cannot work.**

- A proof from public knowledge alone needs the hashes beside the head's last entry, so every hash of the log at every relay: 32 GB for 10^9 entries. Fetching them for one head tells the auditor or the log.
- Holding the answer back until the receipt: the old client waits 5 s, and a crowd takes up to minutes. A relay cannot tell old clients from new, so all would wait.
- Keeping the proof for any address lets a log probe relays with its tag.

**Open.** The old client must return to the same relay from the same address, before that relay restarts or needs the memory. One whose address changes with each round still fills up,
and so may one at relays whose 32 MiB of tickets are always full. Nothing else in its request tells it from a log's probe.
A long list of relays does the same: see [S8](s8-old-client-many-relays.md).

**Cost.** A relay remembers such a client's address and old heads for up to 30 days, not 30 minutes, in the same bounded memory. Whoever shares that address can ask whether it handed a head in: see [Z1](z1-neighbour-asks-for-a-proof.md).
An unproven head costs one more look-up in a map; unmeasured.

**Tests.** `TestAnOldHeadIsProvenToAClientThatIgnoresTickets`, `TestACollectedTicketServesNoLaterHandIn`, `TestUnclaimedTicketsStayInBoundsAndGiveWayToNewOnes`, and, expected to fail,
`TestAClientThatIgnoresTicketsAndMovesGetsItsProof` (internal/relay).

## The fix was removed

It helped only a client that came back to one relay from one address, and it was itself a leak ([Z1](z1-neighbour-asks-for-a-proof.md)). Keeping it behind a switch would have kept both its 130 lines and the leak.
A ticket's proofs now go to that ticket alone, and a relay forgets an address with its ticket, after 30 minutes. A client of `treepollen/1` gets no old head proven, and must be upgraded.
The tests above went with the mechanism, except `TestACollectedTicketServesNoLaterHandIn`.
