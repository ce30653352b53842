# O3: a wiped auditor whose pledge is above the others' tips says ready without hashes (partly fixed)

**Found by** an independent test of the operator's tools, on real processes.

**How it shows.** A log went dark just after one auditor had cosigned a head that the others had not seen. That auditor lost its disk, and said ready after 11 s.
An edition replaced the other two, and the rivals of 40 of 40 folded heads stayed unresolved. So they did if the log had been back for 70 s.

**Cause.** The branch begins at the pledge, as a bare root. Only the log can link that to the others' tips, so none of their hashes hangs from it. `Refiller.From` takes them for another branch, and gives up after 10 s.
The visits stayed owed, but were tried ever more rarely, up to once an hour.

**Fix.** While a branch is a bare root, the visits are tried every quarter of `grace`. So the hashes come soon after the log has linked the tips.

**What is left.** Until then the auditor says ready without them. A log without tiles that answers but never grows again may leave the root bare; that is from reading.

**Rejected, by reasoning.** Staying unready: a log that never returns would keep the auditor so for ever. Beginning at the others' tip: it may be on another branch than the pledge, and an auditor never changes branch.
A whole fix has to keep hashes that hang from no tip, or keep the link to the last tip with the pledge.

**Cost.** While any branch is bare, all owed visits are tried at that pace.

**Test.** `TestAWipedAuditorWhosePledgeIsAboveAllTipsGetsItsHashes` (sim). Its check at the moment of readiness is expected to fail.
