# K18: provable forks stayed unresolved

**Found by** an independent test of the kinds of log.

**How it showed.** Forks stayed unresolved after a lost tile or a rollback, at a power of two of an RFC 6962 log, for Rekor v1 and Sigsum, and above a branch that stood still. A missing tile stalled a mirror.

**Cause.** Only the link to the tip was tried.

**Fix.** The redesign compares other pairs, finds the root at a power of two, and has both proof APIs. The rollback was still open: a log that has gone back to another branch serves nothing of the old tip. An auditor now also asks for the link to the head from the nearest round size whose root it has (`linkFromBelow`).

**Cost.** One more question at each retry for an unresolved head below the tip.

**Tests.** In sim: `TestALogThatGoesBackOnAnotherBranchIsProvenToHaveForked`, which failed until now; `TestAForkIsProvenThroughAnotherPairWhenTheLinkToTheTipIsRefused`, `TestAForkIsProvenThoughTheLogLinksOnlySizesThatItSigned`, `TestEveryShapeOfForkIsProvenOnEveryAPI`, `TestTwoHeadsAboveABranchThatStandsStillAreProvenToConflict` and `TestAMissingTileThatNoProofNeedsStallsNothing`.
