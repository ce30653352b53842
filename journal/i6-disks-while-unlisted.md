# I6: new disks in turn, while a log was unlisted, lost its heads

**Found by** an independent test of the operator's tools.

**How it showed.** A log was removed, each of three auditors got a new disk once the last was ready, and the log was listed again. All of its 25 acknowledged heads were gone.

**Cause.** Nobody can verify the copies of an unlisted log, so they stay unsent, and the pass still counted as done.

**Fix, in part** (`home/withheld.go`). An empty disk asks each giver for which arcs it withheld copies. If only one auditor is left with some, it stays unready, names that auditor, and asks for the log to be listed again.
The operator thus stops before the last disk. The wait ends once the copies are a window old, since the log may be gone for good.

**What was rejected.** Passing the copies on unverified breaks promise 5. Keeping every new disk unready would stop all repairs for a window after any removal, and [a test](k8-relisted-log.md) demands the opposite.

**What is left.** The first new disk is ready with two copies left. The heads are still lost if they are folded or a window old, if auditors are replaced by editions, or if there are under three and
their disks go before the relays': relays do not hear each other. Evidence has no such guard.

**Cost.** The method `home.withheld/1`, which earlier releases refuse. For up to a window after a log's removal, the second new disk of an arc stays unready unless the log is listed again; with one auditor, so does a relay that is new to its copies (since [D4](d4-relays-passed-the-guard.md)).

**Tests.** `TestNewDisksInTurnStopShortOfTheLastCopiesOfAnUnlistedLog` (sim). `TestWithOneAuditorTheHeadsOfAnUnlistedLogOutliveNewDisksInTurn` (sim) shows one case that is left, and is marked as expected to fail.
