# K375: the upgrade from store format 2 takes withholding reports back

**Open. Found by** an independent test of the operator's tools, on real processes.

**How it showed.** Two logs stand reported by b7e22d2, and still withhold. After the upgrade no auditor reports them, until `timing.withholding` has passed again. The upgrade from d59e502 keeps them.

**Cause.** b7e22d2 kept failed questions in memory alone, so its store has no such report. The first guess, that a conversion is missing, was wrong.

**Why there is no sound fix.** Take two auditors of b7e22d2 with one open head each. One has asked about it in vain for an hour. The other was stopped before its first question, for that hour. Neither store has a word of any question, so with an idle log they are the same. Both are upgraded, and their first question fails. A rule that reports then also accuses the second log, which has failed once. Only asking for `timing.withholding` tells them apart, and that is what happens. b7e22d2 itself lost these reports at every restart. The head stays listed as unresolved meanwhile.

**Tests.** `TestAReportOfWithholdingOutlivesTheUpgradeOfAStoreOfFormat2` (sim) is expected to fail. It strips today's store of what format 2 lacked, and runs no old program. Withheld tiles are not tested.
