# K276: JavaScript's snippet printed somebody else's evidence

**Fixed. Found by** an independent test of the clients and connectors, on real processes.

**How it showed.** A client heard of a fork as a bystander, and then added a conflicting head. `forks[0]` was the bystander's piece.

**Cause.** `ForkError` had the pieces in the order of storage. A later piece also replaced an earlier one, where Go keeps the first.

**Fix.** Own pieces come first, and stand for their log, as in Go. A stored piece is replaced only if it no longer verifies.

**Cost.** None.

**Tests.** `TestJavaScriptKeepsItsFirstEvidenceAndPutsItsOwnFirst`, `TestTheDocumentedJavaScriptPrintsTheVictimsEvidence` (test/clients).
