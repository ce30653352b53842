# K373: an auditor that could not switch to its new key cosigned nothing, and looked healthy

**Found by** an independent test of the operator's tools.

**How it showed.** `rekey` was run as root, so two of three auditors could not read their new keys. All pollen ended, while `/readyz`, `problem` and `check` showed nothing.

**Cause.** Only the daemon knew of the failure, and it wrote one log line.

**Fix.** A node of either role that fails to switch is unready and has a `problem`.

**What failed.** Making an auditor unready while it awaits its turn, which `TestForksAreNotLateWhileNodesDifferInTheirKeys` refused. One edition would make all auditors unready at once, though they go on judging.

**Cost.** None. The failure shows only once the node has had its turn, within 15 s in a small network.

**Tests.** `TestANodeThatCannotSwitchToItsNewKeySaysSo` (daemon).
