# K207: `/v1/heads` shows which old sizes came

**Open.** Known from the docs or the journal of a584703. No fix has been tried since.

After an old head has been folded, an auditor still gives anyone the root at its size, and none at a size far from it.

**Cause.** An auditor has old hashes only where a head needed them.

The [other small leaks](../../docs/threat-model.md#limits-of-privacy) have no such test.

**Expected to fail:** `TestAnAuditorDoesNotShowWhichOldSizeCameOnceItsHeadIsFolded` (sim).
