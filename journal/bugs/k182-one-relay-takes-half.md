# K182: one relay can take half of the auditors' time

**Open.** Known from the docs of a584703. No fix has been built.

**Cause.** Conflicting heads have every other turn at the cores, and a relay that sends forks without end has those turns to itself.

**Why a bound for each sender is no fix.** Such heads reach an auditor through honest exits, which hide their relay. A bound on the exit would hold back the true forks beside them, and those must be out in ten minutes.

The slowing of all logs by one that does not answer has no test.

**Expected to fail:** `TestOneOfFourRelaysTakesLittleOverAQuarterOfAFullRoad` (runner).
