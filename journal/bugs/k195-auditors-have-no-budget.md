# K195: a log that withholds can fill an auditor's disk

**Open.** Known from the docs or the journal of a584703. No fix has been tried since.

A log withholds its tiles, and signs long heads. An auditor keeps each one, far past the budget that the test gives it.

**Cause.** Only relays heed a disk budget, and any unresolved head may be a fork.

The size of a log's evidence, and the hashes that stay after its removal, have no test.

**Expected to fail:** `TestALogThatWithholdsCannotFillAnAuditorPastItsDiskBudget` (sim).
