# K57: a small shortage starved the busiest relay

**Found by** `TestSixtyRelaySet` in CI, twice. In the second run `honest-logs` (seed 1) and `random-faults` failed. Only the first one's verdict
was printed: heads that `relay-1` had acknowledged were at no auditor after 3 minutes.

**How it showed.** On an idle 32-core VM the scenario passes, with little to spare. With 26 or 22 cores it fails just as in CI,
and the nodes' CPU shares match CI's. A VM whose host is busy loses up to a third of its time, so we take it that CI's was. We could not measure that there.
Nothing points to what ran before it; CI now syncs the disk first anyway.

**Cause.** Every relay [braked](../braking-the-road.md) each log at the same delay, and none below 32 heads. So the road was shared equally among 780 pairs of relay and log.
Most pairs need less than their share, and the whole shortage fell on the few that need more. On a loaded machine the auditors signed 5,600 receipts a second,
and `relay-1`, with a fifth of all clients and 38,000 heads waiting, got 75. Also, a client with three heads of one log waited for the whole backlog three times.

**Fix.** The longer its line of clients is beside its open flights, the more delay a relay allows, up to 5 s in place of 3.5. Relays with short lines
brake first. The line counts clients and not heads, so a flood from a few addresses gains little. Up to eight heads of a hand-in share a turn.

One run each of `honest-logs`, the old and new code in turn, on a VM that ran nothing else. The new code still had the lower floor that is described below. "Stolen" is the share of all 32 cores' time that the host took during the load.

| Cores | Before: stolen, proven within 7 s, result | After |
|---|---|---|
| 32 | 3%, 92%, passed | 32%, 58%, **failed** |
| 26 | 9%, 85%, **failed** | 11%, 91%, passed |
| 22 | 2%, 71%, **failed** | 1%, 79%, passed |

On a machine that was busy with other tests, four more runs of it fell far behind: two before the fix, on 32 and 16 busy cores, and two after it, on 16.
Only the first was run to its end, and failed. On 16 busy cores the nodes' fixed work leaves too little for any head.

**A second cause** showed in `random-faults` on 29 shared cores. A brake was lifted once few flights were open, even with 40,000 heads in line. A starved relay steps seldom, and finds
all its flights ended, so it sent bursts of up to 13,000 heads, which were all lost. A brake now stays on while heads wait for it. `TestALongPauseLiftsNoBrakeThatHoldsHeadsBack` (mix) shows that.

**What is left** is [K48](k48-overload.md): when the machine is far too slow, sharing does not help.

**Wrong guesses.**

- That a stall or a full disk queue held the auditors at 54% of a core. That is simply what 5,500 heads a second cost.
- A floor that grows with the backlog. It bounds each client's wait, but under lasting overload the floors together overfill the road, which was the collapse that the brake ended. Rejected by reasoning.
- A floor of 8, so that quiet relays would bear their part. `TestTheProductHidesFromAnAttackerThatBeatsLocalCrowds` caught it: a log that stalls for 3 s then pressed their brakes,
  and the worst fork took 10.7 s in place of 2.7, with 23% of tags placed in place of 21%. A floor of 16 gave 28%.
- Allowing 6 s, and braking back only to what is allowed. The delay then swung up to 7.8 s, next to the 8 s at which work is wasted, and two of the brake's tests failed.

**Cost.** Under overload, receipts may take 1.5 s longer, and more relays share the wait.

**Tests.** `TestACrowdedRoadStarvesNoRelay` (mix) leaves 652 heads waiting without the fix. `TestSixtyRelaySet` (test/scenarios) is unchanged.
