# K246: junk in an honest relay's name kept its fork in

**Found by** an independent test with one lying relay. It entrusted parcels under an honest relay's name and a key of its own making. When that relay died, no heir mixed its fork for ten minutes.

**Cause.** An heir's allowance of work went by the estate's name, which the sender chose.

**Fix.** It goes by name and key. An owner that the directory lacks, and that another relay brought, draws on that relay's allowance. Name and key alone would have given a liar a fresh allowance for each key.

**Cost.** Removed owners that one relay entrusts share one allowance.

**Test.** `TestJunkInARelaysNameSpendsNoneOfItsEstatesAllowance` (custody). The rig's `drain-estate` shows it on real processes.
