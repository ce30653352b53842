# G10: a sole auditor's successor can begin below the last cosigned head

**Found by** reading the fix for [X2](x2-all-auditors-replaced.md), and shown in the simulation.

**How it shows.** The only auditor cosigns size 600 of a log without a url, and dies within a second. One with a new key replaces it, begins at size 570, and cosigns a fork that leaves at 595. Size 600 stays unresolved. With 2 s between the cosignature and the crash, the fork is refused.

**Cause.** The successor begins at the relays' tip, and relays fetch theirs once a second.

**What failed.** The successor gets the later heads from the relays, so it was made to follow their witness proofs. But relays store no proofs with them, and without one such a head cannot be told from a client's fork.

**Fix** (`pledge/survey.go`). Only the departed auditor's pledge is sure to name the head. So before it begins a branch, an auditor asks every node whose pledges of that log it holds, and begins at the largest tree. It waits while a silent holder may have the only copy of a later one.
With real processes, the successor began at size 520 of 600 at d59e502 and cosigned the fork. Now it begins at 600.

Any relay can make up a key and sign a pledge with it. So every node stores the auditors' keys that it has seen listed, and a key that has left counts if more nodes know it than may collude, and more than a tenth of the relays. Naming former auditors in the directory would need no such count, but editions that are signed already lack them. That was not built.

**Cost.** One call to every node when a branch begins, and a wait of 0.5 s if one is silent. Most relays must answer. A departed auditor's pledge is not copied to new disks, so the successor should start before its holders are replaced.

**Tests.** `TestASoleAuditorsSuccessorBeginsAtItsLastCosignedHead`, `TestARelayCannotMakeUpAPredecessor` (sim).
