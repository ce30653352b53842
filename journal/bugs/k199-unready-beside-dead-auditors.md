# K199: a restarted auditor stays unready while most auditors are dead

**Open.** Known from the docs or the journal of a584703. No fix has been tried since.

Three of four auditors die, and the fourth restarts on its intact disk. It reaches every relay, but stays unready until the others return or leave the directory. Its `problem` says so.

**Cause.** It [must hear](../../docs/feeds.md#starting) most auditors, or all but two.

The [other effects](../../docs/threat-model.md#limits-of-operation) of dead auditors have no such test.

**Expected to fail:** `TestARestartedAuditorGetsReadyWhileMostAuditorsAreDead` (sim).
