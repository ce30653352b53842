# K433: a log whose url stays below its last witnessed head can lose its pollen

**Found by** an independent test of [K361's](k361-witness-calls-stop-pollen.md) and K374's fixes. The last release has it too.

**How it showed.** A log served 1000, and had 1100 cosigned by witness calls. After new auditor keys, or restarts of all nodes in turn, it had no pollen, and no node had a `problem`.

**Cause.** A cosignature below the largest cosigned size needs the time at which the auditor passed it. A pledge has no times, so a new life cosigns nothing below its pledge. A head that is only witnessed is no pollen.

**Fix.** None has been tried. The present time would make the cosignature false. The pledge would have to carry the last polled size and its time.

**Cost.** Clients keep that log's heads until its url reaches the witnessed size.

**Tests.** `TestPollenBelowAWitnessedHeadOutlivesNewKeys` (witness), expected to fail.
