# K197: a full relay goes on pulling heads

**Open.** Found by [a benchmark of refills](../zones-at-size.md).

**Problem.** While one of three auditors is away, a relay may drop no proven head. Once it is full, it still fetches them from each peer, verifies them and refuses them. In the test it pulls 600 heads seven times over.

**Cause.** Room is checked for each record after it has come. A page also has the heads without a proof, for which there may be room.

**A fix to try.** A full relay could ask only for heads without a proof, by its fetch's floor. It must then count the shard as lacking, or a leaving peer would let the records go. That would save the work, but its clients would still get `retry`.

**Expected to fail:** `TestAFullRelayStopsPullingHeadsThatItHasNoRoomFor` (home).
