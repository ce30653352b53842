# K615: auditors that join and outnumber the old ones end the pollen of a log that has shut down

**Found by** an independent test of the operator's tools.

**How it showed.** Two auditors joined a sole one, so the quorum became two. A retired log left the pollen for good, and no node had a `problem`.

**Cause.** The log answers no new auditor, and the old one is no majority.

**Why it is open.** A majority of the earlier edition's auditors would do, but the directory does not name those. If newcomers simply abstained, a quorum could rest on one lying answer.

**Test.** `TestThePollenOfALogThatHasShutDownOutlivesALargerQuorum` (sim), expected to fail.
