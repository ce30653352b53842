# A5: a fork under a new key was set against a head under the removed one

**Found by** an independent test of clients' requests against the promises.

**How it showed.** A log's key was replaced, and the log signed its standing tree anew. A fork under the new key then got evidence that did not verify.
After a restart the auditors had none, and called the head `conflicting` for good.

**Cause.** The ledger's recent heads, its cover and the mirror's tip were opened under an earlier directory, and nothing checked them again.
A head with a verdict was never accused again.

**Fix.** Under a new directory the ledger forgets the heads and evidence that a restart would not load, and it accuses only with a tip whose key is listed.
A conflicting head with no such opponent stays open until there is one. At each start and edition, an auditor that has evidence under a removed key
accuses that log's conflicting heads again. That mends stores of earlier releases, and forks that were proven while both keys were listed.

**What was rejected.** Checking only in `AccuseAt`. The dead piece would still have counted as the fork's evidence until the next restart.

**Cost.** Evidence under a removed key leaves the lists when the edition comes, and no longer at the next restart. An edition that changes a log's keys costs a
signature check for each of its heads in memory. A log with evidence under a removed key costs an auditor one scan of its public heads at each start and edition.
A log that never signs its branch with a listed key leaves nothing to set a fork against, so the head stays unresolved, and auditors [say so](f16-rewritten-under-a-new-key.md).

**Test.** `TestAForkUnderANewKeyIsSetAgainstAHeadUnderThatKey` (sim).
