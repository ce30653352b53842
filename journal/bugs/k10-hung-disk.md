# K10: a hung disk looked healthy

**Found by** independent tests of the relay and of the operator's tools (`relay/stalled-disk`, `operator/hung_disk_looks_healthy`).

**How it showed.** A relay whose syncs never returned kept its lease, and so its acknowledged fork. An auditor on such a disk
said ready, missed a fork and raised no alert.

**Cause.** The store stops the node on an error, but a sync had no deadline.

**Fix.** A node stops once one operation on one of the store's files has not returned for 45 s (`kv/watchdog.go`). To its peers and
its monitoring that is a crash, which they already handle. It stops even if its last log line cannot be written.

**What was rejected.** A deadline on a whole commit: on a busy disk Pebble holds commits back while it merges files, and that must not end
a node. Pebble's own check of the disk: it reads the clock, so it can blame the disk for the time that the process was paused, and it ignores reads.

**Cost.** Two atomic additions for each file operation, and a timer every 5 s; unmeasured. For up to 50 s a hung node still says ready.
A disk that stalls for longer and then recovers costs a restart.

**Test.** `TestAHungSyncEndsTheProcessAndSlowOnesDoNot` (kv).
