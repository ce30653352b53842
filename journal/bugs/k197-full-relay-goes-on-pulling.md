# K197: a full relay went on pulling heads

**Found** by [a benchmark of refills](../zones-at-size.md). **The pulling is fixed.**

**Problem.** While one of three auditors is away, a relay may drop no proven head. Once it was full, it still fetched them from each peer, verified them and refused them. In the test it pulled 600 heads seven times over.

**Cause.** Room was checked for each record after it had come.

**Fix.** Such a relay asks only for heads without a proof, and counts the shard as lacking, so no leaving peer lets the others go.
It still asks for all of a shard in which it has a head without a proof, since the proof would free room for forks.

**Test.** `TestAFullRelayStopsPullingHeadsThatItHasNoRoomFor` (home), in which it now pulls about 40, and `TestWhatAPullForgoesComesWithTheNext` (replica). It was not shown on real processes.

**Left.** Its clients still get `retry` until the auditor is back or the budget is raised. Dropping a head to make room would leave it on fewer than three disks.
`TestFullRelaysBesideALostAuditorTakeHeadsOrSayWhyNot` (sim) marks the `retry` as an expected failure.
