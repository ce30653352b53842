# K823: new relays gave an all-clear while only leavers knew of a fork

**Fixed. Found by** an independent test of the operator's tools, on real processes. a584703 has it too.

**How it showed.** All nodes were leaving, and the new relays started before the new auditors. For about a second they answered `/v1/forks` with an empty list.

**Cause.** With no auditor in reach, a relay has caught up once half of its neighbours have answered, though all are empty. It asked no leaver.

**Fix.** A relay on an empty disk also asks three leaving auditors, and waits for one that answers.

**Not covered.** If no auditor answers at all, empty neighbours still count, since a new network must take hand-ins.

**Cost.** Up to three more peers at such a start.

**Test.** `TestNewRelaysThatStartBeforeTheNewAuditorsGiveNoAllClear` (sim).
