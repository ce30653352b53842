# A second look at admission and at sharing the road (K89)

Changes to the road and the door had weakened four checks, and two faults of admission had no test of a whole network. All figures are simulated. [K89](bugs/k89-shortage.md) says what became of the open rows.

| Case | Result | Test |
|---|---|---|
| One address adds 3,072 heads at once | Others have all their heads acknowledged, and none without the mark on bulk. | `TestOneAddressThatFloodsBetweenRoundsKeepsNobodyOut` (sim) |
| A relay drains 4,000 heads at about 40 a second | It acknowledges all of 8 new heads a second, and none without the trickle. | `TestARelayThatDrainsAfterAnOutageStillLetsClientsIn` (sim) |
| A head's second road | It differs from the first, and is even. | `TestASecondRoadIsAnotherAndAsEven` (mix) |
| Carried heads after faults | None is left. | `TestEveryHeadGetsOneReceiptAfterRandomFaults` (mix) |
| The road takes three quarters of 20 relays' heads | **Open.** 16% of the first minute's heads have no receipt 35 s after it. | `TestACrowdedRoadStarvesNoRelay` (mix) |
| A burst at ten times the door's pace | **Open.** At 10 ms a turn, 202 of 419 served clients wait over a second. At 1 ms none does. | `TestTheFirstClientsOfABurstAreServedWithinASecond` (intake) |

**The crowded road** is [K57](bugs/k57-starved-relay.md) again. Relays get equal turns, so the busiest bear the whole shortage. At 575 heads a second, the busiest was offered 160 and got out 52,
while the seventeen quietest had no backlog to speak of. The test runs at half of that rate, to save time. No fix was tried: turns that follow a relay's own word would also favour a liar.

**The door** lets 128 clients wait before it trusts its pace, [so that a pause turns nobody away](door-and-admission.md). On a slow relay they wait up to 4 s.

**A race in the simulation.** A node answered peers while it was still being built. That showed once building took simulated time. `hosttest` now holds peers back until then.
