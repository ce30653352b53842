# K616: after a theft, a log with no url lost the roots of its true heads below the pin

**Fixed. Found by** an independent test of the operator's tools.

**How it showed.** As in [K611](k611-true-hashes-below-a-theft.md), but the log only calls witnesses.

**Cause.** Nobody asked it for a link from below the fork to the pin. The hashes stayed on the disk, and hung from nothing.

**Wrong guess.** That such a log cannot be asked. A witness can answer 409 with any size, as it does for loose ends.

**Fix.** The size that K611's descent needs next becomes a loose end (mirror/loose.go). Its root may be the thief's, so the witness takes the one that the log's proof implies.

**Cost.** One more 409 in up to two calls for each level of the tree, and up to five minutes between two such steps. A log that ignores it is asked three times in each run.

**What it needs.** The log must call the auditor again, which takes a new auditor key if the old one cosigned the thief's head. Until then the hashes are only on the old disks, and nothing tells them from the thief's.

**Test.** `TestTrueHashesOfALogWithNoURLOutliveAThiefsBranch` (sim). Its first form had no call after the pin, so nothing could have passed it.
