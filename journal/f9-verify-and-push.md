# F9, F12: two documented commands failed on good input

**Found by** an independent test of the clients.

| Id | How it showed | Cause | Fix | Test |
|---|---|---|---|---|
| F9 | `verify --key` with a CT key exited 1 for a true page of forks that also had one of the Go checksum database. | An origin with a space cannot name such a key, and that counted as a bad piece. | It counts as another log's. | `TestABareKeyPassesOverALogThatItCannotName` (cli) |
| F12 | A relay refused a pushed directory of over 1 MiB. | Every route had the limit of a hand-in. | That route has the directory's 2 MiB, within the same bounded memory. | `TestTheLargestDirectoryReachesItsHandler` (intake) |

**Cost.** None.
