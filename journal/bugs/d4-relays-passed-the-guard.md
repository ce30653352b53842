# D4: the guard for an unlisted log never held back a relay

**Found by** an independent test of the fix for [I6](i6-disks-while-unlisted.md).

**How it showed.** A log was removed. Each relay, and then the sole auditor, got a new disk once the last was ready. When the log was listed again, all of its 17 acknowledged heads were gone.

**Cause.** The guard went through the arcs of which the node is a home. Only auditors are homes, so for a relay it checked nothing.

**Fix** (`home/withheld.go`). It goes through the arcs of which the node keeps copies. What I6 leaves open stays open.

**Cost.** For up to a window after a log's removal, a relay that is new to its copies stays unready if only one auditor has some of that log's, unless the log is listed again.

**Test.** `TestARelayOnANewDiskStopsShortOfTheSoleAuditorsCopiesOfAnUnlistedLog` (sim).
