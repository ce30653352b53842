# E1: the hashes of some folded heads were never copied

**Found by** an independent test of the core.

**How it showed.** After each auditor had got a new disk in turn, with the logs off, 35 of 144 rivals of folded heads stayed unresolved: all of a size that is a multiple of 256,
and those in the last, unfinished tile of a log that gives only proofs.

**Cause.** An auditor listed for another only its finished tiles of level 0. A round size needs none, and the last tile is not stored with them.

**Fix.** The list has the unfinished tile too. A second list has the round sizes whose roots the auditor knows, and a home fetches the paths of those that it lacks.

**Cost.** A field in `mirror.crumbs/1`, which the last release ignores: it gives its usual list, so a new disk gets these hashes only from an upgraded auditor.
Every path has some round sizes, so a home copies some that no head had: 680 beside 306 tiles in `TestCrumbsAreCopiedOnceAndOnlyToTheirHomes` (mirror), which now counts the two apart. Restoring takes longer.

**Test.** `TestWipingAuditorsInTurnLosesNoRootAtARoundSizeOrInTheLastTile` (sim).
