# K7: replacing relays as the guide said lost a head

**Found by** an independent test of the operator's tools (`operator/one_lease_is_too_short`).

**How it showed.** Two of three relays were replaced, and the third a lease later. It had restarted meanwhile, and an acknowledged fork was lost.

**Cause.** A custodian waited a lease even for an owner that could never renew, and counted it from zero after a restart. After a clean stop it waited two minutes.
Nothing showed when the handover was done. The shorter lease of the redesign made the script pass, and fixed nothing.

**Fix.** A removed relay's parcels go to its heirs at once. A relay fails `/readyz`, and its status says why, while it holds such parcels, or has not replaced
the copies that a removed custodian had. The guide says to wait for that, and not for a time. Hand-ins go on meanwhile.

**What was tried.** No waiting time is safe, since the new relays may start late. A share that the heirs cannot use is kept for good, and would have kept its custodian unready for good, so it stops counting after six rounds.
Whether copies are replaced is read from the last epoch and not from the parcels, which would show whether a head is pending.

**Cost.** Relays are unready for a moment after a removal. A relay that is removed by mistake shows its pending heads to its heirs at once, and not after a lease.

**Tests.** `TestReplacingRelaysAsSoonAsAllAreReadyLosesNothing`, `TestARemovedOwnerLapsesAtOnce` and `TestAShareThatNoHeirCanUseKeepsNoRelayUnready` (custody).
