# The road from a crowd to a feed

This is the first design, and its study, as of b7e22d2. [Rounds](mix-rounds.md) and [the grid](mix-grid.md) replaced it.

**Problem.** An auditor sees who published a head. If a relay's 16 fixed carriers publish its heads, a log that tags
a victim can guess the busiest relay upstream of the publisher. We expected that to be right half the time, and
measured about 60%.

**Method.** `go run ./internal/rig/mixstudy -roads all` (at ed24ee6): the real core at 400 relays, Zipf(1), 8 draws of
the ring and of 20 colluders that drop everything. The busiest relay is never a colluder. Each row has about 30,000
forks, equally often at every honest relay, and 160,000 tags, half to train the guesser and half to score it. Exposure
includes an assumed 1.5 s for network, disk and feeds. "Worst" is the median, over runs, of the worst of 100 forks.
Every road has the same crowds, holds and retries: the study only readdresses the core's messages, so all five can
still be run.

Worst exposure, and tags placed (in brackets, when the time of the hand-in is known). Popularity alone places 15.7%.

| road | 110,000/s (goal 15 s) | 11,000/s (10 s) | 460/s (120 s) | 140/s (400 s) |
|---|---|---|---|---|
| the relay publishes | 2.4 s, 100% | 4.5 s, 100% | 70 s, 100% | 198 s, 100% |
| a fixed carrier publishes | 4.0 s, 54.9% (54.9) | 4.9 s, 58.7% (59.5) | 70 s, 60.8% (61.9) | 201 s, 61.3% (64.6) |
| whole batch to one random relay | 4.3 s, 20.0% (20.2) | 5.6 s, 19.9% (20.2) | 71 s, 20.1% (20.5) | 199 s, 19.9% (20.2) |
| two carriers, then a random relay | 4.2 s, 26.3% (26.4) | 5.5 s, 25.8% (25.7) | 70 s, 25.4% (25.7) | 201 s, 25.0% (25.5) |
| **one carrier, then a random relay** | 4.4 s, 21.4% (21.5) | 5.7 s, 21.2% (21.5) | 70 s, 20.8% (21.2) | 203 s, 20.8% (21.5) |
| its single worst fork of 30,000 | 6.4 s | 8.9 s | 143 s | 311 s |
| its runs of 100 forks within the goal | 100% | 100% | 98.7% | 100% |
| its worst inherited head of 100 | 4.4 s | 5.7 s | 71 s | 215 s |

**Choice.** One carrier, then a random relay, although one random relay alone places about a point fewer tags. On that
road no head ever travels from a sender to its carrier. A quiet relay's head would then leave in a batch that could
hold nobody else's, and the pooled crowd would be a timer and no more. That breaks the rule of 50 in substance. With
the carrier in the road, a head that a relay passes may be any of its senders' clients'.

No road on which the first hop can read the head gets under about 19.9%: the 5% that go to a colluder, and
popularity for the rest.

**Wrong guesses.**
- We expected to need two copies to meet 10 s against droppers. They gain 0.2 s and cost 4.6 points. Hops of a
  quarter tick and a retry after 2 ticks are enough.
- We expected a retry to three publishers to be needed. With one, two and three (at 036081c), the worst at 11,000/s was
  6.0, 5.7 and 5.7 s, and 20.6, 21.1 and 21.0% were placed. We kept two: with one, each retry fails one time in 20.

**Other conditions**, on the chosen road:

| | worst | placed |
|---|---|---|
| colluders follow the protocol and watch (`-watch`), 11,000/s | 4.7 s | 20.8% (21.1) |
| 900 relays, 45 colluders, 24,750/s | 5.9 s | 20.1% (20.6), against 14.0% |
| 60 relays, 3 colluders, 1,650/s | 5.1 s | 25.7% (26.5), against 22.1% |

**Not built.** Rotating carriers, or choosing them by popularity, would hide a publisher that already says nothing, and
would let colluders wait for, or claim, a place among a victim's senders. Encrypting a head past its first hop is the one
idea that could go under 19.9%, but a relay would then forward bytes that it has not verified.
