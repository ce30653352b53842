# T5: heads that a sole auditor recovered from relays got no copies

**Found by** an independent test of the fixes to copies.

**How it showed.** Relays of b7e22d2 acknowledged 20 heads while their auditor was stopped for the upgrade. It recovered them. After new disks in turn, all 20 were gone.

**Cause.** The fix for [Q8](q8-settled-heads.md) copies heads that came in the main lane or from a store of format 2. Recovered heads are neither. Those that were unresolved at first got copies with their proofs, so only sizes that the mirror had were lost.

**Fix.** A recovered head gets a mark of its own, and copies like the rest. The main lane's mark would have let a relay pick a log's branch.
Heads that were recovered under 83d7ee1 have no mark. Each of a few auditors has a copy of every head that had a receipt, so a public head without one counts as recovered.

**What is left.** A head that was folded before the upgrade gets none ([Q8](q8-settled-heads.md)). `/readyz` did not wait for the copies until [I5](i5-ready-before-settled-copies.md).

**Cost.** One bit in an auditor's records, which earlier releases ignore. With under three auditors, one on an empty disk stores the recovered heads at their homes once more; this is unmeasured.

**Tests.** `TestAHeadThatASoleAuditorRecoversFromRelaysOutlivesNewDisksInTurn` and `TestAHeadThatAnEarlierReleaseRecoveredOutlivesNewDisksInTurn` (sim).
