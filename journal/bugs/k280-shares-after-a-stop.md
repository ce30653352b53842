# K280: erased shares outlived a clean stop

**Found by** an independent test of custody. After a clean stop, relays' files had shares that opened thousands of freed heads.

**Cause.** While it closed, the reel moved the last live records to a new file, for which it reused one that it had just given up. Nothing then overwrote that file's old end.

**Fix.** A reel that is closing reuses no file.

**Cost.** One more file is made at a stop.

**Test.** `TestACleanStopLeavesNoDeletedValueInAReelsFiles` (kv). The earlier test stopped only after minutes of calm, when no file was large enough to be reused.
