# The narrow waist

**Problem.** At full size and 11,000 cold hand-ins a second, the road sent 83,000 frames a second for 25,000 heads. A round fanned out from each relay over a row of 100 carriers, then over exits and entry auditors to 80 homes.
Nearly every frame had one head, and a head was verified at four hops.

## Counting first

A round has about 21,000 heads and 7,300 hand-ins, and the relay of rank r has 3,200/r of the heads. If all relays draw from the same w carriers, a round touches the sum over r of w(1 − e^(−3200/rw)) links to carriers, and 80w links to homes.

| Shape | Links a round | Frames a hand-in, both ways | A carrier's part of a round |
|---|---|---|---|
| The grid | 17,800 | 4.9 | 52 heads, and 52 as an exit |
| w = 32 | 8,700 | 2.4 | 660 |
| **w = 16** | 5,600 | 1.5 | 1,300 |
| w = 8 | 3,200 | 0.9 | 2,600, which delays forks by more than the two hops save |

Only the grid and 16 were built.

## Who carries

| Option | Outcome, by calculation unless it says otherwise |
|---|---|
| The same 16 for good | At 44,000 hand-ins a second each would verify 6,000 heads a second, on one core. One network in five has two liars among them, and a log then places 26% of tags. |
| 16 that move with the wall clock | The same load. A log knows when they hold the most liars, and a relay with a wrong clock uses carriers that nobody else does. |
| **Any 16 of all relays, for each round** | [Chosen in the end](#no-pool). The most private, but every relay needs a connection to every other, and on a sparse road most heads would wait for a handshake. |
| A fixed pool of 100, and 16 of them for each round | Nothing to time, but a fifth of networks stay over 21% for good, and the same operators do all the work. |
| A pool of 100 that moves round the ring, and 16 of them for each round | Built first, and measured below. Each has 1,000 heads a second at 44,000 hand-ins, and connections are as many as in the grid. |

The round's random name picks the 16, so nobody knows them while its heads come in, and it costs no message. The gatherer's clock moves the pool.

Two ways to fewer frames were rejected by reasoning.

- **A quiet relay sends its whole round through one carrier.** A log's marked heads at that relay then come by the same carrier as its tag, which leaves 25 relays.
- **A head's carrier follows from its home and the round.** That leaves 80 links to homes in place of 1,280, and equal heads meet. But wherever rounds are rare the log knows the last one, and picks a size whose carrier colludes.

## The entry stays, as the exception

A carrier sends a first offer to the head's home, which takes it with no further hop. The referral was to go too, and stayed for three reasons.
A carrier works in one round of six, so it learns too slowly which homes are dead or hung. A relay in a partition may reach no home. And a liar could have every auditor ask the log about each replay.
So a repeated offer says that it is one, and goes to the carrier's own auditors. That is 3 heads a second of 3,600 in `cost/cold`.

## Results

The grid's last commit is 8f775043, and the waist is 05576748.

| | Grid | Waist | How |
|---|---|---|---|
| The road's and rounds' frames for a hand-in | 5.38 | 1.65, and 1.85 in the end | `TestAtFullSizeAColdHandInCostsFewFrames`: 400 mixes, 80 stand-in auditors, one run each. The first figure was before the changes below. |
| Hops that verify a head | 3.55 | 1.87 | the same; a hop to the node itself is not counted |
| `cost/cold`: the road's frames a second | 4,403, 4,395, 4,400 | 2,454, 2,516, 2,499 | an idle 32-core machine, in turn |
| All frames for a hand-in | 6.52, 6.54, 6.59 | 5.57, 5.57, 5.69 | the same |
| CPU for a hand-in, ms | 3.06, 2.93, 2.80 | 2.84, 2.83, 2.62 | the same |
| Worst of 12 forks, s | 1.32, 1.24, 1.30 | 1.27, 1.19, 1.27 | the same |
| Median fork, s | 0.66, 0.88, 0.65 | 0.70, 0.99, 0.68 | the same |
| Full size: the road's frames a second | 83,000 | 26,400 | one run each, on other VMs, and with that hour's other changes |
| A trip; the median and the last fork | 953 ms; 1.40, 3.28 s | 629 ms; 1.18, 2.65 s | the same |
| A third of the nodes falls silent: of 3,000 heads, no receipt after 1, 2 and 3 s | 262-302, 22-33, 0-7 | 688-793, 23-60, 0-6 | `TestHeadsSoonPassAThirdOfAllNodesThatFallsSilent`, four and eight runs |
| Tags placed | 20.3 to 20.9% | 19.3 to 20.6% | `mixstudy -worlds 4`, watching and flooding, from 25 to 11,000 hand-ins a second |
| Tags placed, if handed out only in the log's best hour | the same | **23.5%** | `-timed`, at 460 a second |

At 60 relays the grid had one row, so there the waist saves only 4 to 7% of the CPU. A lost zone is slower, probably because a relay forgets a dead carrier between the rounds that use it, and a head then waits for the dial.
The last row misses the goal of 21% ([K1000](bugs/k1000-the-pools-worst-hour.md)).

## What else had to change

- **Waves.** A node gathered its results after two busy spells in a row, and a carrier that rests for five rounds never got there: 408 frames came down for 277 up.
  A rule with no memory, by which any head that came in company waits for a wave, made quiet networks miss five tests' limits. Now a node gathers once heads have shared frames for 3 s, and a lone head never waits at its home.
- **Credit.** A sender's advance at a carrier can be 100/16 times as large, so that the busiest relay's round still passes at once.
- **A full road.** A relay took the road for full when the heads that it carried queued. Most relays now carry none, so it also looks at its own.

Wrong guess: that the entry's referral would be the largest deletion. The product's road is about as long as before, and only the study shrank.

## The waist under overload

The first waist held 44,000 cold hand-ins a second at full size, with the worst fork at 2.9 s. After 110,000 it drained at 23,000 to 50,000 receipts a second for a minute, on machines with time to spare.
The slowest 1% of heads stayed 52 s at their carriers, and 20,000 a second went through an entry. Reading the code against those figures found three faults.

| Fault | Now |
|---|---|
| Every relay had the busiest one's advance, 200 heads. So 380 backlogs could put 76,000 heads on one carrier, where they held their relays' windows. | The advance is 8, and grows with the sender's own frames. With 320 heads waiting at each relay, a carrier takes 3,925 in place of 8,184 (`TestTheBacklogsOfAllRelaysDoNotBuryOneRoundsCarriers`). |
| A head that was drawn six times for want of credit could take any relay, so a full road opened links between all. | It leaves the pool only if that is down. Its first new draw already takes the whole pool. |
| A head that left a slow home's line could go only to its carrier's two auditors, for good. | It tries its three homes and those in turn. |

That these explain the slow drain is inferred, and the full-size run was not repeated for this page. In it auditors also spent a third of their time on each other's unresolved heads.
A first form of that test waited for the whole drain, with only the round's links open. It took 33 s before, and had 345 of 128,000 heads left at 25 s after. A link is judged slow only against the other open ones, so few heads moved to the pool.

On starved cores a refuted fork is slower than in the grid. In `TestANetworkWorksOnWithHalfOfEachCore` the worst took 5.3 to 9.6 s before, and 8.8 to 14.6 s after, in four runs each.
Wrong guess: that the entry had exposed them sooner than a busy home. Sending conflicting heads to the carrier's own auditors gave 8.8 to 11.2 s against 9.6 to 14.7, in six runs each, and was not kept.
A trace of 20 such forks shows that the time goes before the road. Each reached an auditor within 1.1 s of its first offer, but had waited up to 8.8 s for that offer.
In a third run the wait was for a round. With auditors' cores full, cutoffs came 2 to 8 s old, and then rounds stopped for 15 s or more, while relays released their own crowds alone.
A relay holds its crowd for a lull from the last cutoff, which among eight relays is 4 s, so an old cutoff leaves little time for the next round. The grid was not traced, so why it suffered less is open.

## No pool

The pool missed the one hard limit, of 21%. So a round's carriers are now any 16 neighbours on the ring. Both ran `sites/cold` on the same 105 machines, once each: the pool at 9017fa05, and all relays at 91d83ed7.

| | Pool of 100 | All relays |
|---|---|---|
| CPU for a hand-in, ms: the minute; its last 10 s | 5.34; 5.53 | 5.74; 5.37 |
| Frames for a hand-in | 8.83 | 9.57 |
| Forks: half, last | 1.42, 2.73 s | 1.53, 2.70 s |
| Memory of the median relay; the highest, MiB | 84; 209 | 109; 219 |

The difference in CPU is the opening of links, and is gone by the end of the minute. With 900 mature relays the worst fork took 3.3 s, and no relay passed 221 MiB.
Not measured: a cold network of 900, where each relay would have 1,800 connections, and the hour for which an idle link stays open. Among 400, its keep-alives come to 2,700 frames a second by calculation.

## What stands in the way

- Most frames that are left run between quiet relays and carriers: a quiet relay has 8 heads in a round, and each needs a carrier of its own.
- The road allocates about 49 KB of a cold hand-in's 306 (45 relays, one run). Most of that is receipts with their proofs, which are encoded at the home, and copied into and out of two frames. It was not cut.
- Rounds cost about 600 calls a second from relays at that load, one for each relay and round. They are unchanged.
