# A7: a stop kept an auditor's last unresolved heads from the others

**Found by** an independent test of the witness, with real processes.

**How it showed.** A log made four refused witness calls, 20 ms apart, and the auditor was restarted on its own disk. Three of the heads never reached another auditor, however often the log called again.

**Cause.** A head is stored first, and waits up to 250 ms for its block. A stop drops the queue, and a stored head is not published twice.

**Fix.** Each start sends again the last 2,048 heads that are still open once the auditor has caught up, with their refused proofs (`judge/resend.go`). That covers a crash too, which a last block at shutdown would not.

**Not followed.** The same queue has notices, and heads that have their verdict. Those are not sent again. Other auditors ask a head's lead after 30 s, and evidence is compared in full, but by reading a report of withholding could stay with one auditor. No run has shown that.

**Cost.** A start reads each open head's record, and sends up to 2,048 heads that most auditors have. No format changes.

**Tests.** `TestRefusedHeadsReachEveryAuditorThoughTheirsStopsAtOnce` and `TestARefusedProofReachesEveryAuditorThoughItsOwnStopsAtOnce` (sim).
