# K614: a report of tagging lost the heads that got another name

**Found by** an independent test of the operator's tools.

**How it showed.** After the upgrade, `/v1/rate` listed only 20 of the 21 heads that showed the excess of a log with two signatures.

**Cause.** A report names heads as they were called when it was made. An upgrade or a dropped key renames the public ones.

**Fix.** The list, and the guard against folding, also try a public head's names under each key of its log.

**Cost.** `/v1/rate` reads the public heads of each size at which it misses one.

**Test.** `TestAReportKeepsAHeadThatGetsAnotherName` (sim).
