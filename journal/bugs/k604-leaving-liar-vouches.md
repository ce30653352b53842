# K604: while relays were leaving, one liar could vouch for a shard

**Found** by reading, in the search for the mistake of [K601](k601-rounds-while-relays-leave.md) elsewhere. Not shown on real processes.

**Problem.** When one of 7 relays was leaving, a new holder whose other peers were silent called its shard complete on one relay's word.

**Cause.** The number of liars came from the ring, which has no leavers, but leavers vouch as previous holders.

**Fix.** Vouching takes more relays than may lie among all that are listed. The number of silent relays that hold a node up stays that of the ring.

**Test.** `TestALiarThatIsLeavingVouchesForNobodyAlone` (replica).

**Cost.** While a network shrinks below 7 or 40 relays, a new holder with a silent peer may wait for one more word.
