# The rig missed evidence on a new disk

**Problem.** `random-faults` failed: an auditor proved a fork 269 s after it had come back with an empty disk. All others took a second.

**Wrong guess.** That its catching up had skipped the piece.

**Cause.** The record shows the auditor's count for that log at 2 before the wipe, with two pieces on one fork, and at 2 again 0.3 s after its return, with one on each of two forks.
The observer read a list only when its count changed, so it saw the second fork only when a third came. The node had it all along.

**Fix.** After a node has not answered, the observer reads its lists again. No limit or workload changed.
Reading the lists at every poll would also do, but would add to the load that is being measured.

**Test.** `TestANewDiskWithAsManyPiecesOfEvidenceIsReadAgain` (observe).
