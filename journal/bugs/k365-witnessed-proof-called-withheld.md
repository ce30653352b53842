# K365: a log was reported for a proof that it gave in a witness call

**Found by** an independent test of the clients and connectors, with real processes.

**How it showed.** A log without tiles had one auditor cosign its next head, and waited for another witness before it published. The other auditors reported it as withholding.

**Cause.** They had the call's proof, but asked the log for it again, and counted the failures.

**Fix.** No question counts, and no report stands, while the proofs of accepted calls lead from the auditor's tip to the head. The head stays unresolved there until a poll passes it, since no caller may choose another auditor's branch. A log with tiles still owes those, and writes them before it calls.

**Cost.** A failed question about a head above the tip reads up to 2,048 links. Not measured.

**Tests.** `TestProofsThatALogGaveToOneWitnessAreNotWithheld` (sim).
