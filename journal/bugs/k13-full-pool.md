# K13: a flood left a fork with "retry", and kept nowhere

**Found by** an independent test under floods.

**How it showed.** One address handed in 3,300 tags of 8 KiB before a crowd formed. A head that conflicted with the mirror then got `retry`.

**Cause.** A full pool or queue had no priority, and no share for each client.

**Fix.** The redesign gave every queue a `fair.Bound`, with a reserve for conflicting heads and one for clients that hold little. [Replays of a fork](c6-fork-replays.md) could still take the second, and no longer can.

**Cost.** A single address can use only about an eighth of the pool.

**Tests.** `TestNoFloodKeepsOutAHeadThatConflictsWithTheMirror` (sim) has the reported case. Also `TestNoFloodKeepsOutAForkOrAnotherClient` (mix) and `TestOneAddressCannotFillCustodyForOthers` (relay).
