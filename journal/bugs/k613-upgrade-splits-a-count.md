# K613: the upgrade dropped a past hour's count of tags

**Found by** an independent test of the operator's tools.

**How it showed.** 110 heads of one size and hour came before the upgrade, and 110 after it. The log stayed within its budget of 120.

**Cause.** Since [K266's fix](k266-one-checkpoint-counted-twice.md), old marks counted as a form of their own.

**Fix.** A log that has only ever had one key has one form.

**Cost.** With several keys, an old and a new mark may stand for one checkpoint. They still do not add up, or an honest log could be reported.

**Test.** `TestMarksOfAnEarlierReleaseAddUpWithNewOnes` (budget).
