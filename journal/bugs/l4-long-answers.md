# L4: a log with long heads blinded its victim and filled a relay's memory

**Found by** an independent test of the clients. With a public head of 65,000 `<`, 24 forked heads got a 9 MB answer, which the client
cut off in every round. One hand-in of 45 KB took a relay to 350 MiB.

**Cause.** Every conflicting head got its own copy of the evidence, at six bytes for each `<`, before any memory was counted. Tickets and refusals repeated the common head likewise.

**Fix.** An answer has 512 KiB for evidence and common heads, and then one more for each log, up to 2 MiB. Answers no longer escape HTML. Evidence is made after the wait for custody.

**Cost.** A client of such a log gets evidence or proofs for a few heads a round.

**Tests.** `TestEvidenceInAnAnswerIsBounded` (internal/relay).
