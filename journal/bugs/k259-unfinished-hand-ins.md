# K259: behind the Go service, one address kept others out

**Found by** an independent test of the examples. One address began 900 hand-ins and did not finish them. Another client's fork did not reach the relay.

**Cause.** The proxy took one of its 850 connections as soon as a request began.

**Fix.** It reads a request, and an answer, to its end before it passes it on, as nginx does. A bound for each address would have left four addresses enough.
The first fix did that only for requests. An independent test of it then held all connections by reading no answers.

**Cost.** The site holds each request, of up to 1 MiB, and each answer in memory, until its timeouts.

**Tests.** `TestAnUnfinishedHandInReachesNeitherTheRelayNorTheSitesLog`, `TestAClientThatReadsNothingHoldsNoConnectionToTheRelay` (goservice).
