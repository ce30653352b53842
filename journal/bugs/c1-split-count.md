# C1: one failed link between auditors stranded quiet relays

**Found by** an independent test of the core.

**How it showed.** Only the link between the first two auditors on the ring was cut. Busy relays had a round every second, and the forks of two quiet relays never left.

**Cause.** An auditor could follow only an earlier one, so the second gathered for itself. A relay left its auditor only after an error, so the quiet ones stayed in a count that never had enough crowds.

**Fix.** An auditor that reaches no earlier one follows a later one that does. A relay that has heard of no round for 10 s asks its other auditor. An auditor refuses the reports of the one that it follows, which ends a circle at once.

**What was tried.** Either half fixes the reported case. The first alone fails for an auditor that reaches no other, and the second for a relay whose two auditors have both lost the link.

**Cost.** A ping's answer names an auditor. While the first auditor is down, the second pings eight more every 5 s, and may take 1.5 s longer to take over.

**Tests.** `TestAFailedLinkBetweenAuditorsStrandsNoQuietRelay` (mix).
