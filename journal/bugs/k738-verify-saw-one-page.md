# K738: the documented `verify` command saw only the first page of forks

**Fixed. Found by** an independent test of the clients and connectors, on real processes.

**How it showed.** With 400 pieces of another log in front, it found no fork of a forked log.

**Cause.** The example fetched `/v1/forks`, which has pages.

**Fix.** The manual and the help ask for the log's origin. `?brief=1` came first, and an independent test showed that it leaves out a piece over 320 KiB.

**Cost.** None.

**Tests.** `TestTheDocumentedVerifyCommandsAskForAllOfOneLogsForks` (cli).
