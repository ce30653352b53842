# K633: a backup put an auditor back on a thief's branch

**Found by** an independent test of K482's fix, which caused it.

**How it showed.** An auditor was backed up with a thief's 2100 as its tip. The network recovered by a pin, and cosigned the true 2400. After one more change of the log's key the backup was restored, and the auditor stayed at 2100, unready.

**Cause.** A tip taken with no pin looks like one from an earlier store. Any pledge under a removed key and the present pin brought it back, even one on another branch.

**Fix.** The stored branch must contain the pledged tree (`restoreUnpinned` in `mirror/state.go`).

**Cost.** An upgraded auditor in K482's case whose pledge is ahead of its stored tip waits for a head under the log's new key.

**Test.** `TestAPledgeOnAnotherBranchBringsNoOverruledTipBack` (sim).
