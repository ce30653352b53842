# K880: after a partition, no round closed for 7 to 11 s

**Fixed. Found by** the full CI. In `partition`, an old fork at the busiest relay was out 30 s after the healing, where the scenario allows 20. Every promise held. [K881](k881-heirs-copies-crowd-out-clients.md) is the other cause.

**How it showed.** After the cut no head left any relay, on either side. The busiest relay's backlog from those seconds never shrank, since the heirs' copies then filled the road.

**Cause.** Four waits came one after another: the call to the lost gatherer, a search among earlier auditors in two groups, and a search for a detour.
A later auditor offered a detour to the gatherer that it had lost too, so two auditors followed each other and the search began again. Calls to the lost gatherer also ran on after another was chosen.

**Fix.** An auditor looks around once an answer is half a second overdue. The groups of its search overlap. A detour is offered only after a ping has gone through it. A new choice ends the old calls.

**Test.** `TestRoundsResumeWithinHalfALeaseOfLosingTheGatherersSide` (mix): a head has its receipt within 5 s, against up to 7 before.

**Cost.** While the first auditor is away, each other one pings 15 every 5 s in place of 8. One that refuses connections is replaced half a second later.

**Wrong guess.** The first version of the test had eight relays, whose short lull let crowds leave alone, and so hid the wait.
