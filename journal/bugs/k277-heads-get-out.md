# K277: a relay's page says that heads get out when none can

**Found by** a test of a584703 on real processes.

**How it showed.** With all auditors or all clients stopped, the page said "Heads get out" for 100 s to four minutes, also beside "No auditor answers". Behind a proxy that refuses POST, it stays green.

**Cause.** The page and `Status.Answer` go by the last canaries that came out, and ignore the warnings.

**Fix.** A relay is not `on-time` while no auditor answers, or once its last canary is three pauses old, where it was six. "Heads get out" and the green colour need no warning, and no canary that has outwaited both the last ones and 30 s. Without canaries the page says that the relay runs, not that it takes heads. All of that goes by canaries and peers, never by pending heads.

**Cost.** A relay learns of a shut proxy only from missing canaries, so its page is still green for up to a minute. That of a relay without a URL is never green.

**Tests.** In sim: `TestARelayWithoutAuditorsDoesNotSayThatHeadsGetOut`, `TestARelaysPageIsNotGreenForLongOnceItsURLIsShut`, `TestWithoutClientsNoHeadsAreSaidToGetOutAndNoDeadRelayIsOnTime`. Also seen on real processes, behind an nginx that refuses POST.
