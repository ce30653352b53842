# K375: the upgrade from store format 2 takes withholding reports back

**Open. Found by** an independent test of the operator's tools, on real processes.

**How it showed.** Two logs stand reported by b7e22d2, and still withhold. After the upgrade no auditor reports them, until `timing.withholding` has passed again. The upgrade from d59e502 keeps them.

**Cause.** b7e22d2 kept failed questions in memory alone, so its store has no such report. The first guess, that a conversion is missing, was wrong.

**A fix to try.** On a store of format 2, report at the first failed question if the head has been open for longer than the limit. That could blame a log for an auditor's absence.

**Tests.** `TestAReportOfWithholdingOutlivesTheUpgradeOfAStoreOfFormat2` (sim) is expected to fail. It strips today's store of what format 2 lacked, and runs no old program. Withheld tiles are not tested.
