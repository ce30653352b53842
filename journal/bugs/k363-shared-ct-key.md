# K363: import kept one of two CT logs with one key

**Fixed. Found by** an independent test of the clients and connectors, on real processes.

**How it showed.** The other log's honest head became a fork of the kept one, and `verify` accepted it.

**Cause.** A CT signature does not name its log. Import dropped only the second entry, which silenced the guard and left the danger.

**Fix.** Import counts the origins under which lists give each key, also in retired and test entries, and leaves out every log of a key that has two. If the base has such a log, the import fails.

**Cost.** One log that is listed at two addresses is left out too, and named. So a list can keep another list's CT log out by naming its key.

**Tests.** `TestNeitherOfTwoCTLogsWithOneKeyIsImported` (cli).
