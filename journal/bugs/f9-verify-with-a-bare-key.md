# F9: `verify --key` failed a true page of forks

**Found by** an independent test of the clients.

**How it showed.** With a CT key it exited 1 for a true page that also had a fork of the Go checksum database.

**Cause.** An origin with a space cannot name such a key, and that counted as a bad piece.

**Fix.** It counts as another log's.

**Cost.** None.

**Test.** `TestABareKeyPassesOverALogThatItCannotName` (cli).
