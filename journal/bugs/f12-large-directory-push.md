# F12: a relay refused a large directory

**Found by** an independent test of the clients.

**How it showed.** A pushed directory of over 1 MiB was refused.

**Cause.** Every route had the limit of a hand-in.

**Fix.** That route has the directory's 2 MiB, within the same bounded memory.

**Cost.** None.

**Test.** `TestTheLargestDirectoryReachesItsHandler` (intake).
