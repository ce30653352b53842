# R2: a fork beyond a frozen view was held, but never proven

**Found by** the liars' plots, seed 154. It was shown only in the simulation.

**How it showed.** Every auditor followed a view of an RFC 6962 log that stood still. The log grew past larger forks, and none was proven in ten minutes.

**Cause,** inferred from the fix. Such a fork was compared with the tip and with a few public heads of nearby sizes, to which the log gave no proofs.

**Fix.** It is also compared with the head that the log last served, if that is larger and not on the branch.

**Cost.** One more question in that case.

**Test.** `TestLiarsBuryNothingInManyPlots`, seed 154 (sim).
