# K374: new auditor keys ended the pollen of logs that had shut down

**Found by** an independent test of the operator's tools.

**How it showed.** After a planned change of all auditors' keys, a retired log and a dark one left the pollen for good.

**Cause.** An auditor cosigns unasked only what its polls or its pledge have reached, and the new key had no pledge.

**Fix.** That of [K350](k350-new-key-forgets-pledge.md). A key with no overlap is [K380](k380-lost-keys-end-idle-pollen.md).

**Cost.** None beyond K350's.

**Tests.** `TestThePollenOfALogThatHasShutDownOutlivesNewKeys` (witness).
