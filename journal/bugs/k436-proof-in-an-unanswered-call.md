# K436: a log was reported for a proof that was in each of its calls

**Found by** an independent test of [K365's fix](k365-witnessed-proof-called-withheld.md). The last release has it too.

**How it showed.** An auditor restarted while too few of its holders answered, and gave 503 to an honest log's witness calls. The auditors then reported the log as withholding.

**Cause.** The proof was kept as a refused link, and only accepted links excused a log.

**Fix.** A head's refused links count too. They are checked like any other.

**Cost.** One scan for each failed question about a head above the tip; not measured.

**Tests.** `TestAProofInACallThatTheAuditorCannotAnswerIsNotWithheld` (sim).
