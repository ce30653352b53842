# K796: a plain restart left an auditor unready, as if on a backup (caused by K378's fix)

**Fixed. Found by** an independent test of that fix, on real processes. It was never released.

**How it showed.** A witness call took the pledge past the tip, and the log's url went down. After a restart, `problem` asked for an empty disk.

**Cause.** Any pledge above the tip was taken for a backup's.

**Fix.** The disk notes the last size that it cosigned, and counts as older only if the pledge is larger. A disk of a584703 has no such note, and is not held up.

**What failed.** Noting only the root of a call past the tip. The next call replaced it, and an upgraded disk had none. An independent test found both.

**Cost.** One small write for each cosigned head. A backup from before the upgrade is not recognised, as in a584703.

**Tests.** `TestAPledgeThatACallTookPastTheTipIsNotTakenForABackups` (sim).
