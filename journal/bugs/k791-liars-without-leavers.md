# K791: three counts of liars left out the leavers

**Found by** reading, and shown in the simulation.

**How it showed.** One of seven relays was leaving, and made up a departed auditor's pledge: the log's true first head was refused. And a sole auditor was ready while the only whole archive of its folded heads was at a leaver.

**Cause.** These counts heard the leavers, but took the number of liars from the ring without them. So did the count of archives that wait for a branch.

**Fix.** Two counts add the leavers' liars, and an archive at a leaver does not count.

**Cost.** A sole auditor is unready until a staying relay has its archive.

**Tests** (sim). `TestALeavingRelayCannotMakeUpAPredecessor`, `TestTheOnlyAuditorCountsNoArchiveOfALeavingRelay`. The third count has none.
