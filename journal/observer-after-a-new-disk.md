# The rig missed evidence on a new disk

**Problem.** `random-faults` failed: an auditor proved a fork 269 s after it had come back with an empty disk. All others took a second.

**Wrong guess.** That its catching up had skipped the piece.

**Cause.** The record shows the auditor's count for that log at 2 before the wipe, with two pieces on one fork, and at 2 again 0.3 s after its return, with one on each of two forks.
In between it was 0, while the lists answered 503. The observer read a list only when its count differed from that of the last good read, so it saw the second fork only when a third came. By inference from the count, the node had it all along.

**Fix.** After a node has not answered, the observer reads its lists again. No limit or workload changed.
Reading the lists at every poll would also do, but would add to the load that is being measured.

**What is left.** A wipe so quick that no poll of the status fails could still fail a run falsely. Reading again whenever a count falls would close that.

**Test.** `TestANewDiskWithAsManyPiecesOfEvidenceIsReadAgain` (observe).
