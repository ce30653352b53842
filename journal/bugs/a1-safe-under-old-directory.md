# A1: a new disk with an old directory file said ready without its deposits

**Found by** an independent test of the core, on real processes.

**How it showed.** A log was added by a push, which leaves each node's `directory` file as it was. Each relay got a new disk once the last was ready, and then the auditors lost theirs. Of 300 acknowledged forks, 113 were gone.

**Cause.** A safe [copied from its neighbours](v3-safe-refill.md) once, under the edition that it started with, and dropped the deposits that this could not verify.

**Fix.** A copy in which a deposit did not verify counts only for its own edition. Under the next the relay is unready, and copies again.

**Cost.** While a neighbour has deposits of an unlisted log or key, each edition has the relay copy again, and fail `/readyz` meanwhile.

**Test.** `TestANewDiskWithAnOldDirectoryIsReadyOnlyWithItsDeposits` (sim).
