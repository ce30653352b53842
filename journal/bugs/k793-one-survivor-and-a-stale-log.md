# K793: auditors that replace two dead ones are ready without the survivor's later hashes

**Open.** Found by an independent test of the core, on real processes.

**How it shows.** A log serves an older checkpoint. Two of three auditors die and are replaced. The new ones are ready at that checkpoint, so when the survivor's disk goes too, the later folded heads are lost.

**Cause.** One auditor's larger tip looks just like [a lie to that one](k83-led-onto-a-fork.md#k130-the-new-auditors-exemption), so it is not taken. And readiness waits for a larger tip only at a leaver (K512).

**Fixes left to try.** None was tried. To wait for any auditor's larger tip would let one lying answer keep new auditors unready while the log is idle. But the survivor's tip was pollen: a relay's copy with the quorum of that time would tell the two cases apart.

**Expected to fail:** `TestAuditorsThatReplaceTwoDeadOnesAreReadyOnlyWithTheSurvivorsHashes` (sim).
