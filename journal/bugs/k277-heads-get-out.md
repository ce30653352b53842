# K277: a relay's page says that heads get out when none can

**Open. Found by** a test of a584703 on real processes.

**How it showed.** With all auditors or all clients stopped, the page said "Heads get out" for 100 s to four minutes, also beside "No auditor answers". Behind a proxy that refuses POST, it stays green.

**Cause.** The page and `Status.Answer` go by the last canaries that came out, and ignore the warnings.

**A fix to try.** Call the exposure unknown while no auditor answers, or once no canary has come for a few pauses.

**Tests.** `TestARelayWithoutAuditorsDoesNotSayThatHeadsGetOut` (sim) is expected to fail. Stopped clients and the proxy are not tested.
