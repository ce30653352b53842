# K360: a victim saved evidence against its own head, and exited 0

**Fixed. Found by** an independent test of the clients and connectors, on real processes.

**How it showed.** With `--wait 0`, or with no crowd, each run saved the evidence as another's.

**Cause.** Nothing compared held heads with the news of forks.

**Fix.** After the wait for proofs, both clients hold saved evidence against each unproven head that is a side of it.

**Cost.** A true head that is a side of the evidence conflicts until it is proven, as it does when a relay answers it with the evidence.

**Tests.** `TestNewsOfAForkRevealsNeitherLogNorHead` and `TestNewsOfAForkKeepsNoOtherHeadFromItsRound` (client), which had expected the weaker error; `TestJavaScriptHoldsSavedEvidenceAgainstAnUnprovenHead` (test/clients).
