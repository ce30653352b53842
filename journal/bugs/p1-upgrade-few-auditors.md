# P1: after an upgrade, what the release had acknowledged was lost with one auditor's disk

**Found by** an independent test of the operator's tools.

**How it showed.** A network of b7e22d2 with one or two auditors was upgraded, and the auditors lost their disks. They said ready without 19 of 20
acknowledged heads, which every relay still listed, and reported 1 of 10 forks against them.

**Cause.** A relay hands over only what the auditor lacks, and only once. So those heads got no spare copies, and an auditor that refilled took only evidence from relays.

**Fix.** An auditor that no ready auditor can fill copies the heads that relays hold (`feed/recover.go`). Handing every such head over again, for its spare copies,
was the other way. It was not built, since one mechanism covers this case and that of a replaced auditor.

**Cost.** Such an auditor is ready later; unmeasured.

**Tests.** `TestWhatTheReleaseAcknowledgedOutlivesTheOnlyAuditorsDisk` (e2e), with the real release. `TestAnUpgradeNodeByNodeLosesNothing`
upgrades a network with three auditors in four orders, with pending forks, evidence, pledges and an alert. It found no loss.
