# K741: after any fork of a log without tiles, successors were ready without its hashes

**Found by** an independent test of the core, on real processes. The fix for [K631](k631-no-opinion-below-the-tip.md) had brought back K511.

**How it showed.** A log with an old fork served no proofs, and showed new auditors an older, true head that nobody had polled. They were ready within 19 s, and every folded head went with the leavers.

**Cause.** The wait ends if a leaver has another root at the successor's tip. Since K631 a leaver gave the same answer when it had no root there.

**Fix.** Another root has an answer of its own, `refutes` (`mirror/opinions.go`), and no other answer about its tip ends the wait.

**Cost.** K511's: a forked log that withholds that root holds up a change of auditors.

**Test.** `TestAnOldForkEndsNoWaitOfASuccessorWhoseOlderTipNobodyCanPlace` (sim).
