# K942: a retired log has no pollen if its auditors left while it was unlisted

**Open. Found by** an independent test of the operator's tools. Release a584703 has it too.

**How it shows.** A retired log is removed, the auditors leave for successors, and the log is listed again. All nodes are ready and call its tip consistent, but no relay has its pollen, so clients get no proof for its heads. If the log stays listed, it keeps its pollen ([K790](k790-ready-before-cosigning.md)).

**Cause (inferred, not traced).** Successors cosign only listed logs. Once the log is back, neither a poll of theirs nor a majority backs its tip.

**No fix was tried.** It would change what an auditor may cosign without a poll.

**Test.** Expected to fail: `TestThePollenOfARetiredLogOutlivesAuditorsThatLeaveWhileItIsUnlisted` (internal/rig/sim).
