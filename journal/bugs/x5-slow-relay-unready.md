# X5: with under three auditors, a slow relay took over a minute to be ready

**Found by** `TestNoBehaviourHidesAForkAndOnlyForgersAreNamed`, whose stalling relay was not ready in time in 17 of 175 runs. The fix for [Q8](q8-settled-heads.md) had caused it, and no release has it. **Fixed.**

**Cause.** Auditors traded archives with the relays that make up the copies in every pass, even with nothing to trade. Such a relay's readiness then waited for a probe and a call to it.

**Fix.** They trade only if they have hashes from before an upgrade, or have left an archive for later. The test is unchanged, and passed 415 of 415 runs.

**Wrong guesses.** Leaving out only the call still failed 10 of 274 runs, and leaving it out at a first start as well 10 of 207. The probe was enough to hold the relay back.

**Cost.** None. A network without archives makes fewer calls.

**Test.** The `stall` case of that test (hostile).
