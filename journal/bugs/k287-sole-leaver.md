# K287: the only auditor, marked leaving, panicked at its next start

**Found by** an independent test of editions, on real processes.

**Cause.** The rounds began by following the first auditor of the ring, which was empty.

**Fix.** With an empty ring the auditor follows itself. It is unready, and its `problem` says that the directory lists no auditor to take its hashes.

**Cost.** None.

**Test.** `TestASoleAuditorThatLeavesRestartsAndWaitsForASuccessor` (sim).
