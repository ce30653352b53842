# Y1 and I4: past nine auditors, a new home said ready without the hashes of folded heads

**Found by** following a lead in the simulation (Y1), and by an independent test of the operator's tools on real processes (I4).

**How it showed.** Three auditors had folded their old heads. An edition added 15 and removed two. Once all were ready, the next removed the third. With the log dark, the rivals of 14 of 82 acknowledged heads stayed unresolved.

**Cause.** Readiness waited for the hashes of four auditors on each side. Up to nine, those are all. After a large change the former homes can be anywhere on the ring, and were visited only in the background. Copies of heads that are not folded did come from every auditor.

**Fix.** An auditor whose disk is new, or whose list of auditors has changed, takes the hashes from every auditor that has folded a head.

**Cost.** Past nine auditors, `/readyz` then waits for a visit to each; unmeasured at 80. The visits were owed anyway.

**Test.** `TestAuditorsOfAGrownDirectoryAreReadyOnlyWithTheirOldHeads` (sim).
