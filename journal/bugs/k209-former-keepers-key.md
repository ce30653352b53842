# K209: a former keeper's key convinces a client that missed the hand-over

**Open.** Known from the docs or the journal of a584703. No fix has been tried since.

A client is given an edition that a thief signed with the former key. It takes it, and stays with it, though its first address serves the hand-over.

**Cause.** To that client the former key is the present one, and the thief's serial is higher.

The [other limits of keys](../../docs/keepers.md#limits) have no such test.

**Expected to fail:** `TestAFormerKeepersKeyConvincesNoClientThatCanReachTheHandOver` (client).
