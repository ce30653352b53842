# J2: an auditor that could not reach a log never got proofs that the others had

**Found by** an independent test of the auditors' reports.

**How it showed.** A log gave 403 to one of three auditors. A third of the old heads from tiles that had been fetched before stayed unresolved there, and it reported the log as withholding.

**Cause.** The fix of [C2](c2-blind-home.md) relies on another home resolving the head and clearing it. A home that has the tile already never holds the head as open, so it clears nothing. The first home asked only the log.

**Fix.** When the log fails it, an auditor asks the head's other homes, as it did already for a log that nobody asks.

**Cost.** Up to three calls to peers for each failed question; unmeasured.

**Test.** `TestAHomeThatCannotReachTheLogGetsProofsThatOthersHadAlready` (sim).
