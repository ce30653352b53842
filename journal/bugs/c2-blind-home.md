# C2: one auditor that could not reach a log kept forks unproven

**Found by** an independent test of the core (`blind-home`).

**How it showed.** With one of three auditors cut off from the log, a third of old forks stayed unresolved, and all auditors reported the honest log as withholding.

**Cause.** Only a head's first home asked the log. It told the others to wait however often it had failed.

**Fix.** It stops saying so once it has failed twice. After ten seconds the other homes ask it, and then the log. Whoever gets the proof clears the head.

**Cost.** A log that fails is asked about each unresolved head by three auditors, not one, and now and then by the others; unmeasured.

**Tests.** `TestAHomeThatCannotReachTheLogHidesNoForkAndGetsNoLogBlamed` (sim).
