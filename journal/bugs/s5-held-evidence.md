# S5: released Go clients were no longer told that their own head conflicts

**Found by** an independent test of the fixes to the clients.

**How it showed.** Of two unresolved rivals, the last release's `pollinate` held the forked one. With upgraded nodes it exited with 0 and then 4, and never 3.

**Cause.** [G1's first fix](g1-honest-head-called-conflicting.md) sent the evidence beside `held`, where that client does not read it.

**Fix.** The state is `conflicting` again, with `"reason": "unresolved"`. A new state would have served our own released clients, but not others that follow the released protocol.

**Cost.** A client must read `reason` to learn that its head may be the public one.

**Tests.** `TestATicketSaysThatEitherOfTwoRivalsMayBeThePublicOne` (relay).
