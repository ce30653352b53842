# K613: the upgrade dropped a past hour's count of tags

**Found by** an independent test of the operator's tools.

**How it showed.** 110 heads of one size and hour came before the upgrade, and 110 after it. The log stayed within its budget of 120.

**Cause.** Since [K266's fix](k266-one-checkpoint-counted-twice.md), old marks counted as a form of their own.

**Fix.** A log that has only ever had one key has one form.

With several keys, an old and a new mark may stand for one checkpoint, so they cannot simply add up. The counter reads an old mark's form from its own copy of the head, and stores it.

**What is left.** A counter that is not a home of the head has no copy. With up to five auditors, one of the three counters always is. With more, such a log can still get one more budget for a past hour, until the old marks lapse with the window.

**Cost.** One verification for each old mark of a period that gets a new one.

**Tests.** `TestMarksOfAnEarlierReleaseAddUpWithNewOnes` (budget), `TestMarksOfAnEarlierReleaseCountThoughTheLogHasTwoKeys` (sim), and an upgrade from a584703 on real processes.
`TestMarksOfAnEarlierReleaseAddUpThoughTheLogHasTwoKeys` (budget) is expected to fail for what is left.
