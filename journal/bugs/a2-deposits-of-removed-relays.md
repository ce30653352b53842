# A2: removing relays left deposits on no relay, while all said ready

**Found by** an independent test of the core, on real processes.

**How it showed.** One edition removed two neighbours. Once all were ready, the next removed the third. The auditors then lost their disks, and up to 25 of 120 acknowledged forks were gone.

**Cause.** A safe was restored once in each run. After a new directory it asked only the homes, up to 15 s later, and `/readyz` did not wait.

**Fix.** A change of the relays counts like a [new disk](v3-safe-refill.md). The safe copies from its neighbours, two more on each side since arcs shift, and asks the homes, before the relay is ready.

**Cost.** Each change of the relays has every relay read its neighbours' deposits, and fail `/readyz` meanwhile. With over f of them silent and no auditor in reach, it stays unready. Hand-ins do not wait.

**Test.** `TestRelaysAreReadyOnlyOnceTheDepositsOfRemovedOnesHaveMoved` (sim).
