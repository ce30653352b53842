# R4: a wiped auditor was slow to get the hashes of folded heads

**Found by** `two-cores/folding-faults`, where it was unready after 70 s, and in longer runs after eight minutes.

**Cause.** The copy was finite, but grew with a number that nobody had counted. A size at the end of a tile needs only the tiles above it, so after the old tiles an
auditor copied each such root that a neighbour knew. A home fetches a whole tile of level 1 with an old tile, and so knows 256 of them. They were listed 512 to a call,
and fetched 42 to a call. With a counter built in, the wiped auditor had a log's 1,400 old tiles from a neighbour in under 2 s. Two minutes later it had gone through 164,000 roots
from one neighbour, which were in the newest 7% of that log.

**Fix.** It asks for the upper tiles themselves, 16,384 hashes to a call, and leaves out those that it has whole (`mirror/ends.go`). It gets every root that it got before, and those of other ranges too.
An older release ignores the new field and sends level 0 as well, which is dropped. Its own lists of ends are still served.

The unchanged scenario passes. The auditors were ready 20 to 33 s after their start, of the 60 s allowed, on six cores of a busy machine. One run failed, with 67 s, while
a scenario of 72 nodes shared those cores. The neighbours take turns at each log, and each turn verifies again the tiles that are already here, which is over half of the copy's work.

**What failed.** A first attempt made old tiles eight times cheaper, and let an auditor's calls wait for its share. That stays, but the tiles were the small part.
Its test took its hashes from proofs, which give some ten ends each and not 256. We also suspected that `reclaim` makes the same copy at the same time. It does, which at most doubles the time, and that stays too.

**Cost.** An auditor may take up to 8 MiB/s from each other one while it restores. It keeps the upper tiles of other ranges: at most 130 MB for 10^9 old entries.
`mirror.hashes/1` has one more optional field. An auditor of 83d7ee1 gives at its old pace.

**Tests.** `TestTheEndsOfTilesAreRefilledInSeconds` (mirror), which took 3 min 40 s of simulated time before; `TestTheEndsOfTilesAreRefilledFromAnOlderRelease`,
`TestAnOlderReleaseStillGetsItsListOfEnds` and `TestThousandsOfCrumbsAreRefilledInOneGoAndWithinAMinute` (mirror); `TestTwoCoreSet/two-cores/folding-faults` (scenarios).
`TestCrumbsAreCopiedOnceAndOnlyToTheirHomes` no longer asks that ends go only to their homes.
