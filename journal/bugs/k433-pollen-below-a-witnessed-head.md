# K433: a log whose url stays below its last witnessed head can lose its pollen

**Found by** an independent test of [K361's](k361-witness-calls-stop-pollen.md) and K374's fixes. The last release has it too.

**How it showed.** A log served 1000, and had 1100 cosigned by witness calls. After new auditor keys, or restarts of all nodes in turn, it had no pollen, and no node had a `problem`.

**Cause.** A cosignature below the largest cosigned size needs the time at which the auditor passed it. A pledge has no times, so a new life cosigns nothing below its pledge. A head that is only witnessed is no pollen.

**Fix.** A claim carries the trees cosigned from the last pollen on, with their times. The present time would make the cosignature false. One earlier time for all was wrong too: [K630](k630-backdated-cosignature.md).

**Cost.** About 80 bytes for each such tree. A pledge of an earlier release has no time, so that log still waits for its url once.

**Tests.** `TestPollenBelowAWitnessedHeadOutlivesNewKeys` (witness), which also checks the cosignature's time.
