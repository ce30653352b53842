# I5, I7: a sole auditor said ready before its settled heads had copies

**Found by** an independent test of the operator's tools.

**How it showed.** Four relays and one auditor of b7e22d2 were upgraded, and each got a new disk once the last was ready: 34 of 45 acknowledged heads were gone (I5).
The same steps after the auditor was replaced lost the newest witnessed head (I7).

**Cause.** The pass that [copies settled heads](q8-settled-heads.md) first slept for ten seconds, and nothing waited for it.

**Fix** (`fold/copies.go`). The first pass begins once the auditor has its heads and copies back, and tries every head. Until it ends, the auditor is unready, and tells relays that it is not restored, so one on an empty disk waits too.
It does not wait for success, or a log that fills the safes could keep it unready. A head that fails is still among its own copies, which relays fetch before they are ready.

**Cost.** With under three auditors, `/readyz` waits for that pass, which after an upgrade or a lost disk covers every public head; unmeasured for a large store.

**Test.** `TestASoleAuditorIsReadyOnlyOnceTheHeadsThatItRecoveredHaveCopies` (sim).
