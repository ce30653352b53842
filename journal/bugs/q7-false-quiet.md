# Q7: auditors of a busy network raised `quiet`

**Found by** an independent test of the operator's tools.

**How it showed.** With 35,000 hand-ins of current heads in 11 minutes, every auditor said that no gossip was arriving, and `check` failed.

**Cause.** An auditor went by the heads that relays brought, and a settled head never goes up.

**Fix.** It is quiet only if no round has closed for ten minutes either.

**Cost.** An auditor that hears rounds, and that no relay can give a head, no longer says `quiet`.

**Test.** `TestAuditorsAreQuietOnlyWithoutCrowds` (sim).
