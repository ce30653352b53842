# K612: replacing auditors ended the pollen of a log that had shut down

**Found by** an independent test of the operator's tools.

**How it showed.** Two of three auditors were replaced by `leaving`. A retired log left the pollen for good.

**Cause.** A new auditor that the log does not answer needs the backing of a majority, and did not ask the leavers.

**Fix.** Leavers back too. It takes as many as are a majority of the ring, or of the leavers if those are more.

**Cost.** A call to each leaver. Readiness does not wait for it. Auditors that only join are [K615](k615-larger-quorum-ends-pollen.md).

**Test.** `TestThePollenOfALogThatHasShutDownOutlivesAuditorsThatLeave` (sim).
