# Q11: after going below three auditors, one lost disk lost the forks of folded heads

**Found by** an independent test of the operator's tools, and one of the core (E6).

**How it showed.** Twenty heads were folded. The keeper removed two of three auditors, and the last lost its disk. With the log dark, no rival was proven.

**Cause.** Only auditors keep the hashes of folded heads. Relays make up copies of heads, and these were gone.

**Fix.** `sign` refuses an edition that goes below three auditors, and says why.

With `--force`, relays archive those hashes, and the last auditor's new disk takes them back. If they do not fit, that auditor is not ready.

**Cost.** To replace one of three auditors, add the new one first, or in the same edition.

**Test.** `TestAStepDoesNotGoBelowThreeAuditors` (directory), `TestTheHashesOfFoldedHeadsOutliveTheDiskOfTheLastOfThreeAuditors` (sim).
