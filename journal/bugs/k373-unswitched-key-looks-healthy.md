# K373: an auditor that could not switch to its new key cosigned nothing, and looked healthy

**Found by** an independent test of the operator's tools.

**How it showed.** `rekey` was run as root, so two of three auditors could not read their new keys. All pollen ended, while `/readyz`, `problem` and `check` showed nothing.

**Cause.** Only the daemon knew of the failure, and it wrote one log line.

**Fix.** A node of either role that fails to switch is unready and has a `problem`. An auditor is also unready while it awaits its turn, since it cannot cosign then. A relay stays ready until its switch fails, since it does its job.

**Cost.** Auditors are unready from the edition until their switch, which is up to 15 s in a small network.

**Tests.** `TestANodeThatCannotSwitchToItsNewKeySaysSo` (daemon), `TestAnAuditorIsNotReadyUntilItHasSwitchedToItsNewKey` (witness).
