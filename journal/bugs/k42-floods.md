# K42: floods filled a node's memory, or shut hand-ins out

**Found by** an independent test of the public routes. Feed readers took a relay past 256 MiB in 0.8 s, unfinished uploads took an auditor past 1 GiB, and held bodies shut hand-ins out.

**Cause.** Only hand-ins had a bound, and it had no fair shares.

**Fix.** The redesign gave every route of both roles a bounded memory, in which the address with the most loses a connection. It left holes that have their own pages:
[K56](k56-room-for-hand-ins.md), [K43](k43-open-files.md) and [L4](l4-long-answers.md). Under the tests' floods a relay stays below 200 MiB, and an auditor below its 512 MiB.

**Cost.** A relay's other routes share half a core, and a heavy reader gets 503.

**Tests.** `TestFloodsNeitherFillARelayNorKeepClientsOut`, `TestFloodsOfTheLargestEvidenceFillNeitherRole` (test/floods), `TestFloodsStayWithinTheBoundAndEvictNobodyElse` (internal/command/daemon).
