# E9: honest heads left the auditors of a retired log on different tips

**Found by** an independent test of the fix for [B1](b1-retired-log-never-asked.md), which had caused it.

**How it showed.** A log grew after its last poll, and a client brought a dozen heads from that stretch. Each auditor ended at another of them, so none got a quorum, and the client kept them.

**Cause and fix.** Those of [E10](e10-two-tips-of-a-retired-log.md).

**Cost.** As for E10.

**Test.** `TestAllAuditorsReachARetiredLogsLastHead` (sim). It was written after a first fix for [W5](w5-retired-log-down-at-first.md), and passed with that alone, so it was not seen to fail.
