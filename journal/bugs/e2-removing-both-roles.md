# E2: with one or two auditors, `sign` let all three copies of old heads go

**Found by** an independent test of the core.

**How it showed.** One edition replaced the only auditor and removed the two relays that made up its copies. 400 of 400 sampled old heads were then at no node.

**Cause.** `sign` allowed two removals of each role, but below three auditors one head's disks are of both.

**Fix.** There it allows two in all.

**Cost.** Such a change takes one more edition.

**Test.** `TestBelowThreeAuditorsAStepRemovesAtMostTwoNodes` (directory).
