# H1: an auditor on an empty disk said ready without its old heads

**Found by** reading the fix of [N2](n2-ready-before-copies.md), and shown in the simulation.

**How it showed.** With the other homes of its ranges silent, it said ready after ten minutes, and then denied their heads. Three new neighbours said ready after 15 s, with all former homes silent.
While a node waited, `/readyz` named no cause. That fits a report of three new auditors that were unready for 595 s, which did not repeat with all three started together.

**Cause.** A timer took silent homes for lost. And a range whose homes were all new needed only their word, though an earlier directory had put its heads elsewhere.

**Fix.** The timer is gone. A range with no restored home also waits while three auditors or more are silent. `/readyz` gives the status's `problem`, which names them.

**Cost.** Homes that are gone for good must leave the directory before the auditor is ready. Its lists answer meanwhile. New neighbours wait for each other, so they must be started together.

**Tests.** `TestAnEmptyDiskWaitsForItsHomesUntilTheyLeaveTheDirectory` (home) replaces a test that demanded the timer. `TestThreeNewNeighboursAreReadyOnlyWithTheirCopiesOrNameTheCause` (sim).
