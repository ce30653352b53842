# P9: the steps for a lost keeper key failed after a hand-over

**Found by** an independent test of the operator's tools.

**How it showed.** `sign` refused the copied edition: "hand-over 1 is damaged, or does not lead to the key that signs". Nothing was lost.

**Cause.** The edition still had the line of an earlier hand-over, which cannot lead to a key that nobody named. The refusal is right, but the step was missing.

**Fix.** The guide and the error now say to delete those lines. It costs nothing.

**Test.** `TestReadersFollowHandOversAndDropTheOldKey` (directory).
