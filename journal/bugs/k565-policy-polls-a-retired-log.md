# K565: under the network's policy, `pollinate` failed for good once a log had retired

**Fixed. Found by** an independent test of the clients, on real processes.

**How it showed.** Every run exited 1, since the log gave no head.

**Cause.** The policy kept a retired log's URL.

**Fix.** It leaves that out.

**Cost.** None.

**Tests.** `TestAPolicyGivesARetiredLogNoURL` (loglist).
