# K511: once a log had forked, successors were ready without its hashes

**Found by** an independent test of the record, on real processes.

**How it showed.** Auditors were replaced while a log with an old fork served no proofs. All said ready, and its folded heads were lost.

**Cause.** Any fork ended [the wait for hashes](k236-unlinked-hashes.md), though all auditors were on one branch.

**Fix.** It ends only if one of the two has another root at the other's tip, or [evidence parts them](k746-other-branch-never-ready.md).

**Cost.** A forked log that withholds that root holds up a change of auditors.

**Test.** `TestAnOldForkEndsNoWaitForALeaversHashes` (sim).
