# K259: behind the Go service, one address kept others out

**Found by** an independent test of the examples. One address began 900 hand-ins and did not finish them. Another client's fork did not reach the relay.

**Cause.** The proxy took one of its 850 connections as soon as a request began.

**Fix.** It reads the request to its end first, as nginx does. A bound for each address would have left four addresses enough.

**Cost.** The site holds what a client has sent, up to 1 MiB, for up to its `ReadTimeout`.

**Test.** `TestAnUnfinishedHandInReachesNeitherTheRelayNorTheSitesLog` (goservice).
