# S8: a client of `treepollen/1` with a long list of relays still fills up

**Found by** an independent test of the fixes to the clients.

**How it showed.** With twelve relays and 25 old heads a round, that client held 256 heads in round 11. `Add` then refused a forked head.

**Cause.** It starts one relay further on in each round, and a proof waits only at the relay that got the head.

**Fix.** None was found: passing such proofs among relays would tell them all who holds which head, and [M1](m1-old-clients.md) lists what else cannot work. The changelog no longer implies that a fixed address is enough.

**Cost.** None.

**Tests.** expected to fail: `TestAClientThatIgnoresTicketsGetsItsProofAtTheNextRelay` (relay).

**Closed** with [M1](m1-old-clients.md#the-fix-was-removed): such clients must be upgraded, and the test is gone.
