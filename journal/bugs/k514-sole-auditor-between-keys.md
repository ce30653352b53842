# K514: a sole auditor's new disk loses roots between two keys of a log without a url

**Open. Found by** an independent test of the operator's tools, on real processes.

**How it shows.** The key is replaced, and the auditor gets a new disk before the log's next call. Roots of earlier cosigned heads never return, and their rivals stay `unresolved`.

**Cause.** Not settled. The proofs come back from the relays, if at all, while there is no branch to hang them from.

**What failed.** Grafting a record's witness link in `closeIfOnBranch`. The test still lacked roots.

**Test.** `TestASoleAuditorsNewDiskRegainsRootsThatWereWitnessedUnderARemovedKey` (sim) is expected to fail.
