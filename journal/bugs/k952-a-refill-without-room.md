# K952: a refill that ran out of room beside an absent auditor said ready

**Fixed. Found by** an independent test of the core, on real processes. a584703 has it too.

**How it showed.** One of three auditors was down, and the relays filled their budgets with heads that they kept in its place. Each relay then got a new disk, and said ready within 4 s.
When the other two auditors lost their disks, a tenth of the acknowledged heads were gone. Relays that left did the same on a smaller scale.

**Cause.** The new disk was full before it had all that the old one had. That kept a relay unready only if the directory listed fewer than three auditors, and not if fewer answered.

**Fix.** A relay that refuses or forgoes proven heads of a shard that it is still refilling is also unready while fewer than three auditors answer. That ends when they are back, or it has taken the heads.

**Test.** `TestARefillThatRunsOutOfRoomBesideAnAbsentAuditorIsNotRestored` (home).

**Cost.** A restart cannot tell a new disk that fell short from an old one. So a full relay that restarts, or gets an edition, while an auditor is away may fail `/readyz` until the auditor is back or the budget is raised.
It serves clients meanwhile, and goes on comparing with its peers.

**Not covered.** Heads without a proof that a refill has no room for do not count while three auditors are listed.
