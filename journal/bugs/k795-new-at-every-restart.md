# K795: restarts spread a fork of an idle log (caused by K792's fix)

**Fixed. Found by** an independent test of that fix, on real processes. It was never released.

**How it showed.** Three of seven auditors had polled a fork. The other four took it as they restarted.

**Cause.** A mirror counted as new for as long as it was at its first head.

**Fix.** A mark on the disk says that it is new, until the auditor has taken the others' hashes.

**Cost.** One small record for each log, for a few seconds.

**Tests.** `TestRestartsSpreadNoForkOfAnIdleLog` (sim).
