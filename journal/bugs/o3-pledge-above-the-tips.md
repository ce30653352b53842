# O3: a wiped auditor whose pledge was above the others' tips said ready without hashes

**Found by** an independent test of the operator's tools, on real processes.

**How it showed.** A log went dark just after one auditor had cosigned a head that the others had not seen. That auditor lost its disk, and said ready after 11 s.
An edition replaced the other two, and the rivals of 40 of 40 folded heads stayed unresolved. So they did if the log had been back for 70 s.

**Cause.** The branch began at the pledge, as a bare root. Only the log could link that to the others' tips, so none of their hashes hung from it. `Refiller.From` took them for another branch, and gave up after 10 s.

**Fix** (`mirror/lineage.go`, `pledge/lineage.go`). A pledged tree carries its lineage: the hashes that lead to it from the last pledge, and from a tree that is older than the others' tips and newer than any folded head.
The empty disk begins with those, so the others' hashes hang from its branch, and it has them before it says ready. They are verified against the pledged root, so the auditor cannot change branch.
If a witness call's proof passes the mirror's tip by, the lineage is made of that proof and the last lineage.

It travels as a line of an unknown key under the claim's checkpoint, which keepers of earlier releases store and return unchanged.

**What failed.** A first fix only retried the visits more often while the root was bare. That stays, for a pledge without a lineage: one of an earlier release, or one whose lineage is over its log's share of 1 MiB.

**Rejected, by reasoning.** Staying unready: a log that never returns would keep the auditor so for ever. Beginning at the others' tip: it may be on another branch than the pledge.

**Cost.** A pledge grows by about 1 to 2 KB for each log, and is written to nine keepers whenever a tree is cosigned.

**Test.** `TestAWipedAuditorWhosePledgeIsAboveAllTipsGetsItsHashes` and `TestAWipedAuditorWhosePledgePassedItsOwnTipByGetsItsHashes` (sim). On real processes: 40 of 40 forks unproven before, none after.

**Later.** The lineage is a field of the claim. Under a removed key it was passed over, since no branch begins at such a pledge. It now waits for the branch (`TestAPledgeUnderARemovedKeyBringsItsLineage`, in sim).
