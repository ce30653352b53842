# G10: a sole auditor's successor can begin below the last cosigned head (open)

**Found by** reading the fix for [X2](x2-all-auditors-replaced.md), and shown in the simulation.

**How it shows.** The only auditor cosigns size 600 of a log without a url, and dies within a second. One with a new key replaces it, begins at size 570, and cosigns a fork that leaves at 595. Size 600 stays unresolved. With 2 s between the cosignature and the crash, the fork is refused.

**Cause.** The successor begins at the relays' tip, and relays fetch theirs once a second.

**What failed.** The successor gets the later heads from the relays, so it was made to follow their witness proofs. But relays store no proofs with them, and without one such a head cannot be told from a client's fork.

Only the departed auditor's pledge is sure to name the head, and nothing reads a pledge under another key. A successor that keeps the old key does read it.

**Test.** Expected to fail: `TestASoleAuditorsSuccessorBeginsAtItsLastCosignedHead` (sim).
