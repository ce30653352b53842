# K640: an hour's count was lost when its counters left together

**Found by** a test of [K267](k267-count-on-one-disk.md)'s fix on real processes.

**How it showed.** A log had signed 30 heads in an hour, of a budget of 20. Half were handed in, all auditors left as documented, and the other half came. The successors held all 30, and said `within-budget`.

**Cause.** Counters read marks only from the auditors on the ring, which has no leavers. And only a start made readiness wait for marks, not an edition.

**Fix.** Marks are also read from leavers. An auditor that stays is ready only once each leaver that is up has given its marks under the present edition (judge/leavers.go). A failed read does not count.

**Cost.** While an auditor is leaving, each edition has its marks read twice. A leaver that is down is not waited for, so its marks go with it.

**Tests.** In sim: `TestAnHoursCountOutlivesTheLeavingOfAllItsCounters`, `TestNobodyWaitsForTheMarksOfADeadLeaver`.
