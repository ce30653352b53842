# K172: one liar too many among a relay's custodians loses its heads

**Open.** Known from the docs or the journal of a584703. No fix has been tried since.

Liars confirm a parcel first and keep nothing. The owner and the one honest custodian that confirmed then lose their disks, and the acknowledged head is gone.

**Cause.** The number of copies allows for 5% liars, rounded down, at places that are not too unlucky. The test has two liars among 30 relays. [The chances](../../docs/threat-model.md#the-chances-of-custody) for larger networks are calculated.

**Expected to fail:** `TestAHeadOutlivesTwoCrashesThoughLiarsCrowdAmongItsCustodians` (custody).
