# T4: one edition that added many relays and replaced the only auditor lost every old head

**Found by** an independent test of the fixes to the operator's tools.

**How it showed.** Eight relays were added and the auditor replaced. All nodes said ready, and denied 200 of 200 sampled heads.

**Cause.** The new relays came first on the ring. Auditors take copies only from the first eight, so nobody asked the former spares, and `sign` counted one removal.

**Fix.** With under three auditors, `sign` refuses to remove one in an edition that adds more than two relays. In two editions, the old auditor gives the new spares their copies [before they are ready](q9-new-spares.md).

**Cost.** Such a change takes two editions.

**Test.** `TestBelowThreeAuditorsAStepDoesNotBothAddManyRelaysAndRemoveAnAuditor` (directory).
