# K3, C7: heads that only a departed publisher had sent out

**Found by** independent tests of the relay, the record and the operator's tools (`relay/left-publisher`, `record/removed-relay`,
`operator/departed_publisher`, `operator/restored_auditor_loses_heads`), and C7 by a later test of the core (`departed-auditor`).

**How it showed.** In the release, the forks of a relay that was removed while auditors were down never reached them. The redesign ended that:
a relay keeps a head until a receipt. But the bug had moved to auditors. A polled head settles at relays, which then acknowledge it without
sending it up. With its auditor removed or rekeyed, it reached no other, and neither did its fork.

**Cause.** Such a head travels only in its auditor's block. Nobody can verify that once the key has left, and an auditor took only evidence on a relay's word.

**Fix.** Relays tell auditors which blocks are gone. An auditor that lacks any copies the relays' heads and judges them anew, when it catches up
with no ready auditor and when one leaves the directory (`feed/recover.go`). Such heads never choose a branch.

**What failed.** With three auditors, the first to recover did not pass the heads on; it now makes the others take a snapshot. And a power cut
could keep a settled head but lose its unsynced block, and so the sign that the auditor lacked it. Settling now syncs.

**Cost.** Up to one more sync a second at a relay, and a scan of 15 relays' keys after a departure; unmeasured. A liar can give a starting auditor
validly signed heads, as it always could through the mix. A head that none of the 15 relays has is not recovered.

**Tests.** `TestAForkThatOnlyARemovedAuditorSawIsProven`, `TestAuditorsThatAllLoseTheirDisksGetTheSettledHeadsBackFromRelays` and, for the release's case,
`TestAForkOutlivesItsRelayWhileTheAuditorsAreDown` (sim).
