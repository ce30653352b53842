# X1: the proof in a refused witness call was forgotten

**Found by** a simulation of the fix for [T1](t1-away-while-a-branch-began.md), in which a fork stayed unproven for two minutes after a partition.

**How it showed.** Two auditors had begun two branches of a log without a url, at sizes 500 and 600. The log then sent the second a proof of the honest history, which got 409, and later one of the fork.
Both gave a root for size 512. No auditor reported the fork, in the simulation and with real processes.

**Cause.** A refused call's proof was compared once and dropped. A proof that came after its head was not stored either. And a proof was compared only with heads above its old size, though it gives roots below that too.

**Fix.** A checked proof that shows no fork yet is published with its head, unless it would move this auditor's tip. An open head's record takes the first proof that comes for it. A proof is compared with 32 heads on each side (`judge/witnessed.go`).

Publishing it in the head's entry caused [W2](w2-refused-proof-followed.md), and three kinds of proof were still missed ([W4](w4-refused-proofs-missed.md)). Those fixes replace that part of this one.

**A wrong guess.** The partition loses nothing. Both heads reach every auditor, rivals of one size are paired, and so are the proofs of accepted calls. Two bare heads of different sizes prove nothing,
and a log without a url cannot be asked. That probably explains the first simulation. Each auditor then calls its own head consistent and the other unresolved, as for any head that it cannot place.

**Cost.** One more published entry and one sync for a refused head with a proof, and up to 32 more records read for each proof while the log has unresolved heads.

**Test.** `TestTwoBranchesThatBeganApartAreAForkOnceTheirHashesShowIt` (sim).
