# D1: the branch of a log without a url stood still behind its pledge

**Found by** an independent test of the fixes to witnessing.

**How it showed.** An auditor stopped just after a witness call, and got a backup. It cosigned on, but its size never moved, and later heads stayed unresolved. If it lost its disk instead, the other auditors stood still.

**Cause.** The pledge reaches the keepers before the answer, and the call's proof reaches other nodes later. If that proof is lost, no later one passes through the tip. [C8](c8-frozen-branch.md) mended only a tip ahead of the pledge.

**Fix.** The log still has the proof, so the auditor asks for it. After a valid call whose head is not linked to its own tip, or to one that another auditor has named, it answers 409 with that tip's size. The log repeats the call from there, and every auditor gets the link. It counts only for the same checkpoint, which is known to extend the pledge.

**Rejected.** Putting the last proofs into the pledge would not mend a backup that is hours old. Beginning again at the pledge would let an auditor change branch.

**Cost.** One more call by the log, at most three times for each such tip. The branch moves only once the log grows, and only if it repeats a call with the same checkpoint after a 409, as Tessera does.

**Tests.** In sim: `TestABackupFromBeforeTheLastWitnessCallDoesNotFreezeTheBranch`, `TestADiskThatIsLostAfterAWitnessCallDoesNotFreezeTheOtherAuditors`, `TestTheProofThatARestoredAuditorAsksForCannotLeadItOntoAFork`.
