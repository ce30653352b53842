# E8: one witness call began a retired log's branch at a fork

**Found by** an independent test of the fix for [B1](b1-retired-log-never-asked.md).

**How it showed.** Before any client had brought a head, a forked one was posted to `/add-checkpoint` with `old 0`. All auditors cosigned it, and its victim let it go. The log got no request.

**Cause.** Only a client's head made the auditor ask the log for its own.

**Fix.** A first witness call does too.

**Cost.** Such a call can take a second longer.

**Test.** `TestAWitnessCallBeginsNoBranchOfARetiredLogThatAnswers` (sim).
