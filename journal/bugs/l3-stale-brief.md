# L3: evidence under a former key hid new forks from clients

**Found by** an independent test of the clients' tools.

**How it showed.** After a log's key was replaced and it forked again, clients exited 0.

**Cause.** `/v1/forks?brief=1` gave the piece of the smallest size, which no client could verify any more.

**Fix.** It gives the newest piece that verifies under the directory.

**Cost.** One check of a piece after each new piece or directory.

**Test.** `TestTheBriefListHasAForkUnderTheLogsPresentKey` (ledger).
