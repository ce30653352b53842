# Results in waves

**Problem.** At 60 relays and 2,000 hand-ins a second, the road sent 5 frames a hand-in. Its code took 0.69 ms at relays and about 0.25 at auditors, beside the frames' own cost.
Each head got an interim result and a receipt, and each of those left in whichever beat it was ready, under one of a dozen signatures a second from each home.

**Roofline.** A hand-in sends three heads up. Each is verified at its carrier, its entry and its home: nine checks, about 0.2 ms. Each head's carrier must be drawn apart from every other's,
so a round of 4,400 heads touches about 1,700 of the 3,540 links. That is 1.1 frames a hand-in up, and as many down.

## Options

| Option | Outcome |
|---|---|
| A few carriers for each round, with fat frames | Rejected by reasoning. In one row the carrier is the exit, so an auditor could match a tag with heads that it had handed to each relay. |
| A square grid | By calculation 960 frames in place of 1,700, but a fourth check of each head, and an exit narrows a head down to eight relays. |
| A hop answers a frame once all its heads are answered | Rejected by reasoning. A log that stalls its tag would delay the receipts of its probes at the tag's relay alone. |
| **A busy home signs once a step, and hops pass results on only on the beat** | Chosen. A result's time depends on no other head of its relay. |

A wave's receipts and interim results share one signature, and a head that is judged before the wave gets no interim result. A quiet node sends results at once, as before, since each would go alone anyway.

## Gains

| Change | Before | After | How |
|---|---|---|---|
| Waves: the road's frames a hand-in | 3.86 | 2.63 | 20 relays, 6 auditors, 300 a second, real processes, one run each |
| Waves: frames down for each frame up, between relays | | 1.01 | 60 relays, 12 auditors, 2,000 a second, simulated |
| A carrier in a network of one row no longer waits a beat as its own exit | 323 frames down for 277 up | under 1.1 for each | `TestARoundsResultsComeBackInOneFrameALink`. Forks are out 83 ms sooner. |
| A beat looks only at the senders and links that have something to do | 2% of a relay's time | not in the profile's top | profiles |
| A mix with no crowd and no line | 4 wake-ups a second | 1 | by reading |
| Results ask for no sign of life | a ping and its answer, on a link that then rests for 4 s | none | by reading; it matters where rounds are far apart |
| A table for each busy auditor's key | | | not measured by itself |

Rounds cost 0.05 calls a hand-in at that size, so they are unchanged.

**Cost.** On a busy road a receipt comes up to 0.5 s later, or 0.9 s if its log was slow. That delays a ticket's proof, and neither an acknowledgement nor a fork.
The mix study places 20.3 to 20.9% of tags with waves, as it did before; watching without waves it places 20.2 to 20.5%. At 11,000 a second its worst fork of 100 takes 3.1 s in place of 3.6, because steadier trips let dropped heads be repeated sooner.

## The length of a beat

With waves, frames follow the rounds and not the beats. One simulated run each, of 60 relays and 12 auditors at 2,000 hand-ins a second, with no delay on the wire and each entry as its own home.

| Beat | Frames a hand-in | From hand-in to home, mean |
|---|---|---|
| 250 ms | 2.47 | 0.80 s |
| 125 ms | 2.48 | 0.65 s |
| **83 ms** | 2.46 | 0.60 s |
| 42 ms | 2.49 | 0.56 s |

A longer beat saves nothing. A shorter one is under the delay between continents, which by reasoning would split each wave. An acknowledgement waits for neither.

## An auditor's cores

`BenchmarkKnownHeads` leaves out judging and the store, and includes the relays' ends of the streams. One core takes 48,000 known heads a second. Four took 68,000, and take 106,000 now that leaves, receipts and frames are made on all cores.
That misses six times one at eight cores: each head takes the runner's one lock five times, and a beat's work on the hops is serial.

The benchmark also showed a collapse. With many senders and one home, an entry remembered fewer ways back than a wave had heads, and reported nearly all lost. The bound now grows with the senders for each link.
