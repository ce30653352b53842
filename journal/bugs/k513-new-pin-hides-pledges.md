# K513: after a true pin was added, successors cosigned a fork

**Found by** an independent test of the operator's tools, on real processes.

**How it showed.** A log without a url was at 4000, and was pinned at 700. New auditors cosigned a fork from 800, and refused the true log.

**Cause.** The search for a branch ignored every pledge from before the pin.

**Fix.** It uses `Claim.IsOverruled`, as the witness does: a pin overrules only a pledge under a removed key.

**Cost.** A pin alone does not move new auditors off a branch whose key is still listed.

**Test.** `TestANewPinLetsNoSuccessorCosignAFork` (sim).
