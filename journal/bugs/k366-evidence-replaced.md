# K366: JavaScript replaced saved evidence

**Fixed. Found by** an independent test of the clients and connectors, on real processes.

**How it showed.** After a log's second fork, `add` passed the first fork's head.

**Cause.** Only the newest piece of each log was kept.

**Fix.** That of [K276](k276-own-evidence-first.md).

**Cost.** None.

**Tests.** `TestJavaScriptKeepsItsFirstEvidenceAndPutsItsOwnFirst` (test/clients).
