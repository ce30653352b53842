# K960: a recount for each hand-in used up the sixty relays' margin (caused by K170's fix)

**Fixed. Found by** the full CI. It was never released.

**How it showed.** In `honest-logs`, with no fault, more hand-ins were late each second from second 11 on. Only 79% were ever acknowledged, and no relay answered the roll call. No head was lost, and no answer was wrong.
The nodes and the rig used 29 of the 32 cores. The same failure shows on 14 cores.

**Cause.** Hand-ins shared a [recount](k170-settled-without-copies.md) only beyond 50 a second, which few relays reach. So nearly each one made five calls.
On 23 cores, one run each, relays sent 30,000 frames a second against a584703's 12,000, and took 5.7 ms of CPU for a hand-in against 3.8. A machine that is a little slower then has too few cores, and [K48](k48-overload.md) does the rest.

**Fix.** Hand-ins share a recount beyond 8 a second. It goes sooner once 16 wait, so that they do not fill the door, and for a client that hands in back to back. Every recount still begins after its hand-ins.

**Tests.** `TestHandInsOfAnOrdinaryRelayShareTheirRecounts` (feed): 40 hand-ins a second took 80 calls, and now take at most 18.
`TestManyHandInsDoNotPileUpBehindARecount` (feed) and `TestAClientThatHandsInBackToBackWaitsForNoOthers` (relay) guard the two exceptions.

**Cost.** At a relay with over 8 hand-ins a second, one with only settled heads waits up to 125 ms more. [The cost of the fixes](../cost-of-the-fixes.md) has the CPU.

**What this does not do.** The scenario still fails when the machine is slow enough, as when its host takes half of 20 cores. It has no excuse for that.

**What failed.** The lower rate alone held a lone connection to 8 hand-ins a second, and `TestOnlySettledHeadsAreProvenAhead` caught it.
Hurrying only when the same client comes twice in a row was rejected by reasoning: its waits would show it when others come.

**Wrong guesses.**
- That late neighbours turn settled heads into new ones, and so feed the overload. In a collapse on 16 cores, under 1% of recounts found too few copies.
- That relays which turn unready under load refuse their clients. They go on taking hand-ins.
