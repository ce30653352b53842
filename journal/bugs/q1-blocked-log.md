# Q1, E3: a node whose standard error was not read hung, and looked healthy

**Found by** independent tests of the operator's tools and of the core.

**How it showed.** With a full pipe as its standard error, an auditor said ready and listed no forks, raised no alert, and did not end on SIGTERM. If the reader ended, the first fork killed the auditor with SIGPIPE.

**Cause.** Each log line was a blocking write under one lock, and a fork is logged before it is stored.

**Fix.** Lines go through a bounded queue. The node waits for each, so that last words are not lost, but for one second at most in each stall. Lines without room are dropped, and counted in a later line. `serve` takes no notice of SIGPIPE.

**Cost.** A stalled reader loses the lines past 1,024 or 1 MiB. A reader that takes just under a second for every line still slows the node.

**Tests.** `TestANodeWorksAndStopsThoughNobodyReadsItsLog`, `TestAStalledLogCostsOneWaitAndCountsWhatItDrops` (daemon), `TestANodeOutlivesTheReaderOfItsLog` (cmd/treepollen).
