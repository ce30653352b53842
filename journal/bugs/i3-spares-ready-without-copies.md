# I3: while the sole auditor was down, relays said ready without their copies

**Found by** an independent test of the operator's tools.

**How it showed.** The only auditor's machine died. Each of four relays got a new disk once the last was ready, and then the auditor was replaced. All 14 old heads were gone.

**Cause.** A relay that makes up copies counted as restored if no auditor answered, so that it could work without auditors. But hand-ins never waited for the copies; only `/readyz` does.
A relay that took over from a removed one passed too, since its disk was not empty.

**Fix** (`home/restore.go`). The exception is gone, and the relay's `problem` names the auditors that it waits for. A relay that makes up no copies names no auditors in its mark of being restored, so its disk counts as empty when it comes to.
A successor of the dead auditor takes the copies from the other relay, and then ends the wait.

**What failed.** Deleting that mark: the safe reads it to know a used disk, which a test of the safes caught.

**What was rejected.** Copying from relay to relay: a relay's word that it has given all is worth nothing.

**Cost.** With under three auditors and none up, such a relay gives 503 at `/readyz`, also in a new network and after an upgrade from b7e22d2. It takes hand-ins. A disk from a backup still looks like a restart, and says ready.

**Tests.** `TestARelayOnANewDiskIsNotReadyWithoutItsCopiesWhileTheSoleAuditorIsDown` and `TestARelayThatTakesOverCopiesIsNotReadyWhileTheSoleAuditorIsDown` (sim).
