# K960: nearly each hand-in made a recount of its own (caused by K170's fix)

**Fixed, but it is the smaller cause of the failure that showed it. Found by** the full CI. It was never released.

**How it showed.** In `honest-logs`, with no fault, more hand-ins were late each second from second 11 on. Only 79% were ever acknowledged, and no relay answered the roll call. No head was lost, and no answer was wrong.
The nodes and the rig used 29 of the 32 cores. The same failure shows on 14 cores.

**Cause.** Hand-ins shared a [recount](k170-settled-without-copies.md) only beyond 50 a second, which few relays reach. So nearly each one made five calls.
On 23 cores, one run each, relays sent 30,000 frames a second against a584703's 12,000.

The larger cause is [K48](k48-overload.md). In the failed run a hand-in took 12.1 ms of CPU, where the same code takes 6.1 on a steady machine. Part of that is the overload's own work, and the rest presumably a slow host.

**Fix.** Hand-ins share a recount beyond 8 a second. It goes sooner once 16 wait, so that they do not fill the door, and for a client that hands in back to back. Every recount still begins after its hand-ins.

**Tests.** `TestHandInsOfAnOrdinaryRelayShareTheirRecounts` (feed): 40 hand-ins a second took 80 calls, and now take at most 18.
`TestManyHandInsDoNotPileUpBehindARecount` (feed) and `TestAClientThatHandsInBackToBackWaitsForNoOthers` (relay) guard the two exceptions.

**Cost.** At a relay with over 8 hand-ins a second, one with only settled heads waits up to 125 ms more. An independent test saw their median go from 3 to 58 ms at 30 a second. With round trips of 1.4 s, 4 of 874 got `retry`, and none had before.

**Gain.** `honest-logs` on 18 steady cores, before and after in turn. All six runs passed.

| | Before | After |
|---|---|---|
| CPU for a hand-in, ms | 7.18, 6.08, 6.04 | 5.87, 5.92, 5.54 |
| Frames for a hand-in | 17.7, 17.2, 16.3 | 13.9, 13.7, 13.6 |
| Acknowledged only after a retry | 6,422, 0, 25 | 0, 44, 0 |

**What this does not do.** The scenario still fails when the machine is slow enough, as on 16 cores of which the host takes a quarter. It has no excuse for that.

**What failed.** The lower rate alone held a lone connection to 8 hand-ins a second, and `TestOnlySettledHeadsAreProvenAhead` caught it.
Hurrying only when the same client comes twice in a row was rejected by reasoning: its waits would show it when others come.

**Wrong guesses.**
- That recounts were half of the relays' CPU. Single runs on a busy machine showed that; the steady one shows 4% of all CPU.
- That late neighbours turn settled heads into new ones, and so feed the overload. In a collapse on 16 cores, under 1% of recounts found too few copies.
- That relays which turn unready under load refuse their clients. They go on taking hand-ins.
