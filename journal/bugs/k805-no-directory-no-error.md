# K805: pollinate exited 0 though no node gave the directory

**Fixed. Found by** an independent test of the clients and connectors, on real processes.

**How it showed.** A log was distrusted meanwhile, and a file with its head passed.

**Cause.** The command refreshes before its round, and made a warning of the error. The round, which fails for it since K340, then did not ask again.

**Fix.** The run goes on, and exits 1.

**Cost.** None.

**Tests.** `TestPollinateFailsIfNoNodeGivesTheDirectory` (cli).
