# K860: an auditor did not take back the heads that it had folded on a fork

**Found by** an independent test of the core, on real processes. a584703 has it too. **Partly fixed.**

**How it showed.** A log showed one of three auditors a fork for longer than the window. That auditor folded 30 acknowledged heads of the fork, which the others called conflicting.
It left the fork, and all were ready. The other two got new disks together, and 9 of the heads were at no auditor.

**Cause.** A home remembers which state of a peer's shard it has taken in full, so that it does not fetch again what it has folded. That outlived the branch by which it had folded.

**Fix.** The retrial after leaving a branch forgets that, as a start does, and compares with the other homes at once.

**Test.** `TestAnAuditorThatLeavesAForkTakesBackTheHeadsThatItFoldedOnIt` (sim). The original case passed on real processes in one run. Another, on busy cores, did not reach its trigger.

**Cost.** One comparison with each fellow holder for each branch that is left.

**Left.** From the fold until some polls after the lie ends, such a head is at only two auditors, and `/readyz` does not say so. Its relays keep it while they have room.
No fix was tried. `TestAMisledAuditorKeepsTheHeadsThatOthersCallConflicting` (sim) is expected to fail.
