# K796: a plain restart left an auditor unready, as if on a backup (caused by K378's fix)

**Fixed. Found by** an independent test of that fix, on real processes. It was never released.

**How it showed.** A witness call took the pledge past the tip, and the log's url went down. After a restart, `problem` asked for an empty disk.

**Cause.** Any pledge above the tip was taken for a backup's.

**Fix.** The disk notes the last root that it cosigned above the tip.

**Cost.** One small write for each such call of a polled log.

**Tests.** `TestAPledgeThatACallTookPastTheTipIsNotTakenForABackups` (sim).
