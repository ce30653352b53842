# K861: a restart ended the pollen of a dark log whose last head had reached half of the auditors

**Found by** an independent test of the core, on real processes. a584703 has it too. **Partly fixed.**

**How it showed.** With 2 or 4 auditors, a log went down when half had polled its last head. The pollen was the head before. After a restart of all nodes, no relay had pollen of that log, and all were ready.

**Cause.** Cosignatures were only in memory. One half could cosign only the last head again, the other only the one before, and neither is a quorum.

**Fix.** An auditor stores its last cosignatures of a log once that stands still for a sweep, and at a clean stop. A later life offers them again if its own first offer is among them, so the log has not moved and the branch is the same.
It signs nothing new.

**Not taken.** Cosigning the older head anew needs the time at which it was passed, in every pledge. Offering whatever is stored could bring back a thief's branch, or an old pollen of a busy log.

**Test.** `TestThePollenOutlivesARestartWhenHalfOfTheAuditorsHaveALaterHead` (sim). The original case passes on real processes.

**Cost.** By reasoning: about 2 KB written, with no sync, each time that a log comes to rest.

**Left.** The pollen still ends if those auditors get new disks while the log is dark: `TestThePollenOutlivesNewDisksWhenHalfOfTheAuditorsHaveALaterHead` (sim) is expected to fail.
By reading, so it does if they get new keys, or crash before their next sync. The upgrade from a584703 finds nothing stored.
