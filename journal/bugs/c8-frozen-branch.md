# C8: a kill during a witness call froze the branch of a log without a url

**Found by** an independent test of the core (`restored-witness`).

**How it showed.** A sole auditor went on cosigning, but its size never moved again, and every later head stayed unresolved.

**Cause.** The mirror moves before the pledge. After a kill between the two, the log proved its next head from the pledged size. That proof does not pass through the tip, and no later one does.

**Fix.** For a log that is not polled, the 409 names the tip if that lies between the pledge and the new head.

**Cost.** One more call by the log in that case.

**Test.** `TestACrashBeforeThePledgeDoesNotFreezeTheBranch` (witness).
