# X4: a block that came twice held the next one up for a second

**Found by** `TestNoBlockWaitsForARestingPoll`, which failed once in a fresh clone on two cores, and then in 3 of some 60 runs. **Fixed.**

**Cause.** A follower pauses after a page with nothing new, since such a page may come again. A visit can bring a block just before the poll's answer does, and that answer then looked the same.

**Fix.** An auditor pauses only if it has had nothing of that author since it asked. The failing test is unchanged. This costs nothing.

**Test.** `TestABlockThatCameTwiceDelaysNoOther` (feed).
