# K794: auditors left the pollen's branch while one of its cosigners was down (caused by K189's fix)

**Fixed. Found by** an independent test of that fix, on real processes. It was never released.

**How it showed.** Three of seven had cosigned a head, and one of them was stopped for 15 s. The log showed another history, and all seven ended up calling the pollen conflicting.

**Cause.** A silent auditor did not count as standing on the branch, nor did the pledge of one that had left it.

**Fix.** Both count. An auditor leaves only if fewer than a quorum could stand on its branch.

**Cost.** A misled auditor stays on its fork while the silent ones and those on forks make a quorum: with a quorum of three, while two others are down. One that has left a fork counts until it has a new key, so among three auditors a second misled one stays, and has no `problem`.

**Tests.** `TestNobodyLeavesThePollensBranchWhileOneOfItsCosignersIsDown` (sim).
