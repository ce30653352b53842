# A7: a stop kept an auditor's last unresolved heads from the others (partly fixed)

**Found by** an independent test of the witness, with real processes.

**How it showed.** A log made four refused witness calls, 20 ms apart, and the auditor was restarted on its own disk. Three of the heads never reached another auditor, however often the log called again.

**Cause.** A head is stored first, and waits up to 250 ms for its block. A stop drops the queue, and a stored head is not published twice.

**Fix.** Each start sends again the last 2,048 heads that are still open once the auditor has caught up (`judge/resend.go`). That covers a crash too, which a last block at shutdown would not.

**What is left.** The same queue has refused proofs, notices, and heads that have their verdict. Those are not sent again. There was no time for them. The auditor keeps a refused proof, and still compares it with what reaches it.

**Cost.** A start reads each open head's record, and sends up to 2,048 heads that most auditors have. No format changes.

**Tests.** `TestRefusedHeadsReachEveryAuditorThoughTheirsStopsAtOnce` (sim). `TestARefusedProofReachesEveryAuditorThoughItsOwnStopsAtOnce` (sim) is expected to fail.
