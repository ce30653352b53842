# K269: a policy listed a distrusted log as trusted

**Found by** an independent test of the clients and connectors.

**How it showed.** After `distrusted = true`, `directory policy` still wrote the log's key. `directory show` gave no sign of `distrusted` or `retired`.

**Cause.** Neither read those fields.

**Fix.** The policy leaves the log out, and the command says why. `show` has a column for the state. A retired log stays in the policy, since clients take its heads.

**Cost.** Evidence against a distrusted log needs a logs file or a key, and not the new policy.

**Tests.** `TestAPolicyTrustsNoDistrustedLog` (head), `TestShowNamesDistrustedAndRetiredLogs` (cli).
