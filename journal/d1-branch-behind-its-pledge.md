# D1: the branch of a log without a url stands still behind its pledge (open)

**Found by** an independent test of the fixes to witnessing.

**How it shows.** An auditor stops just after a witness call, and gets a backup. It cosigns on, but its size never moves, and later heads stay unresolved. If it loses its disk instead, the other auditors can stand still.

**Cause.** The pledge reaches the keepers before the answer, and the call's proof reaches other nodes later. If that proof is lost, no later one passes through the tip. [C8](c8-frozen-branch.md) mended only a tip ahead of the pledge.

**Not tried.** Beginning again at the pledge would let an auditor change branch, and would not help the others. The proof must be safe before the answer, which changes the pledge's format or slows every call.

**Test.** `TestABackupFromBeforeTheLastWitnessCallDoesNotFreezeTheBranch` (sim) is marked as a known bug. It shows the first case, by making the pledge without the call.
