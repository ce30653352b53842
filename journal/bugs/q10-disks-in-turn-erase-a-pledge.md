# Q10: new disks in turn erased an auditor's pledge

**Found by** an independent test of the operator's tools.

**How it showed.** Each relay and then the sole auditor got a new disk, each after `/readyz`, all within a minute. The auditor then cosigned a second branch.

**Cause.** A keeper on an empty disk got the pledge back only with the next one, or with the renewal once a minute. Its `/readyz` did not wait for that.

**Fix.** At every start a keeper fetches the last pledge of each auditor that it keeps for (`pledge.last/1`), and is not ready before.

**Cost.** One call at each start. An auditor that does not answer delays `/readyz` by 6 s, and is then passed over. Older auditors refuse the call, so wait a minute between disks until they are upgraded.

**Tests.** `TestAPledgeOutlivesNewDisksInTurn`, `TestAnAuditorOnANewDiskHasTheOthersPledgesWhenItIsReady` (witness).
