# K33: `verify` passed false evidence, and failed true evidence

**Found by** an independent test of the clients: `clients/verify-fields` and `clients/judge-output`.

**Cause.** Go's decoder matches names in any case, and lets a later member win. So `verify` checked `Heads` while a reader saw `heads`. And `judge` prints three lines before its JSON.

**Fix.** Evidence, and the files that wrap it, are read by exact names, and a documented name that comes twice is an error. `verify` passes over `judge`'s lines;
moving them to standard error would have broken programs that read the verdict. Alerts and pages were already readable.

**Cost.** Evidence with capitalised names, which no release wrote, no longer verifies.

**Tests.** `TestVerifyReadsOnlyTheDocumentedNames`, `TestVerifyReadsWhatJudgePrinted`, `TestVerifyReadsEveryFileThatCarriesEvidence` (internal/command/cli).
