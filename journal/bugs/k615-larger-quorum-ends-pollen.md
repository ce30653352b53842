# K615: auditors that joined and outnumbered the old ones ended the pollen of a log that had shut down

**Found by** an independent test of the operator's tools.

**How it showed.** Two auditors joined a sole one, so the quorum became two. A retired log left the pollen for good, and no node had a `problem`.

**Cause.** The log answers no new auditor, and the old one is no majority.

**Fix.** With each tree that it cosigns for the pollen, an auditor stores how many were a majority then. So many backers will do (`judge/vouched.go`). If newcomers simply abstained, a quorum could rest on one lying answer.

**Cost.** A record for each log. An upgraded auditor must run once before the newcomers are listed.

**Tests** (sim). `TestThePollenOfALogThatHasShutDownOutlivesALargerQuorum`, and as a guard `TestNewcomersMakeNoPollenOfWhatOneOfThreeAuditorsPolled`.
