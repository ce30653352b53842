# K616: after a theft, a log with no url loses the roots of its true heads below the pin

**Found by** an independent test of the operator's tools.

**How it showed.** As in [K611](k611-true-hashes-below-a-theft.md), but the log only calls witnesses.

**Cause.** Nobody can ask it for a link from below the fork to the pin. The hashes stay on the disk, and hang from nothing.

**Why it is open.** Without such a link, a true hash cannot be told from the thief's. The keeper would have to supply one, or pin a tree of the old branch.

**Test.** `TestTrueHashesOfALogWithNoURLOutliveAThiefsBranch` (sim), expected to fail.
