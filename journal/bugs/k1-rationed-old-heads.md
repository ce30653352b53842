# K1: honest traffic kept acknowledged forks from the auditors

**Found by** a run of 400 relays and 80 auditors whose clients held heads of every age.

**How it showed.** Only 12% of hand-ins were acknowledged, and 24 of 30 old forks were at no auditor after ten minutes. Four relays with 30 honest clients a second showed it too.

**Cause.** Every head became public at every node, so old heads had an hourly ration, and a fork among them waited with the rest. The rig's clients had held only recent heads, so no test saw it.

**Fix.** There is no ration. After its crowd, an old head goes to three home auditors, and their receipt frees it. [Homes and receipts](../homes-and-receipts.md) has the design and what failed.

**Cost.** A new peer protocol and store format, and auditors need a core and more disk. Clients need a ticket to get an old head's proof. `CHANGELOG.md` has the steps.

**Tests.** The scenarios `two-cores/old-heads`, `two-cores/log-idle`, `young-forks` and `honest-logs`; `TestAForkFromMonthsAgoIsExposed` and the tests in `floods_test.go` (sim).
