# K62: seeds that failed were left out, and tests eased

**Found by** a reading of the project's own tests and their history. [K58](k58-strictness.md) has what else was restored.

Seeds 420 and 452 of the liars' plots, custody's 200 seeds and folding's 4 are back: `TestLiarsBuryNothingInManyPlots`, `TestFoldingLosesNoFork` (sim) and
`TestRandomFaultsLoseNothing` (custody). The plots have changed with the design, so those two seeds need not draw the moves that they once did.

The plots now ask for proofs also of auditors on a frozen view. Of seeds 0 to 159, two then failed: 154 ([R2](r2-fork-beyond-a-frozen-view.md)) and 125 ([R3](r3-conflicting-without-evidence.md)). Both are in the suite.
`changes-and-tags` has a third log, whose undated tags begin at 1 s as they first did.
