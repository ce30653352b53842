# K602, K603: in an outage of the auditors, a liar's claimed route counted as a way out

**Found** by an independent test of the promises, on real processes.

**Problem.** All auditors were down, and one of 7 relays claimed a route to one.

- K602: the route named an honest relay, which alone rejected it. That relay took itself for walled in and let its lease lapse, so its custodians, the liar too, opened its parcels.
- K603: relays took the outage for a slow road, and answered `retry` to every head after a minute.

**Cause.** `HasWayOut`, from the fix of [K250](k250-no-way-out.md), and the gauge of the road both believed any relay's route.

**Fix.** Both ask `Follower.ReachesAuditor`. A route counts only while an auditor's signed answers to this relay's own questions about rounds come back over it.
Those questions are asked all the time, whether or not a head waits, and their answers cannot be replayed.

**Rejected.** Counting only a relay's own link would bring K250 back where the heirs reach the auditors through other relays.

**Test.** `TestOnlyAnAuditorsAnswerMakesARouteAWayOut` (mix).

**Cost.** No new message. A relay whose true route brings no answer for 15 s admits heads as in an outage.
