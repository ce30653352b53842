# K631: a shunned auditor followed a misled one on a log without tiles

**Found by** an independent test of [K143's](k143-shunned-and-misled.md) fix.

**How it showed.** An RFC 6962 log showed one auditor a fork at 1500, refused the second, and showed the third the true 2000. The second took 1500 for good, and the pollen stopped.

**Cause.** Without tiles, an auditor knows roots only at the sizes that it has linked. Of any other tree below its tip it had no opinion, so the sender's word was enough.

**Fix.** An auditor whose polls work asks the log for the link, and disputes the tree unless that shows it on the branch (`formOpinion` in `mirror/opinions.go`).

**Cost.** Up to one question to the log for each opinion. A shunned auditor lags while the log gives the others no such proofs.

**What is left.** An auditor that is down, or whose polls fail, still has no opinion. If that holds for all the rest, the sender's word is enough, as for a dark log.

**Test.** `TestAShunnedAuditorTakesNoTipThatTheLogWillNotLinkForTheOthers` (sim).
