# Braking the road

## The problem

Three 72-node scenarios failed on one 32-core machine, `honest-logs` among them, which has no fault at all. We had put that down to
a lack of cores, and planned to make auditors cheaper. Counters at each hop showed something else. With a machine a little too small,
auditors went on signing 3,000 receipts a second, and relays got 200 to 800 of them.

Each hop gives a head 8 s, by its own clock. Once the queues together held more than 8 s of work, a relay gave a head up while
the hops behind it still worked on it, and offered it again. Exits refused what did not fit, and each refusal freed room for another offer in the
next step. Third and later offers rose to 70,000 a second, for 5,500 new heads, and the calls alone took the cores that the auditors lacked.
It did not end until the clients stopped.

A relay's window was meant to prevent this. But it began at 8,192 heads for each log and shrank by two for each head that an auditor had noticed and dropped.
Refusals did not count, its floor was 128, and 60 relays had 13 logs each.

## Options

`honest-logs` on 14 cores, where it needs 18. Receipts a second at the relays, from second 30 to 54. One run each, with other work on the machine.

| Change | Receipts | Third offers | A receipt takes |
|---|---|---|---|
| none (with no narrowing at all) | 170 | 31,000 | never, mostly |
| twice the patience before a second offer | 160 | 28,000 | the same |
| **the brake** | 3,400 | 230 | 3.1 s |
| the brake and twice the patience | 1,600 | 500 | 4.6 s |
| those, and passing flooded homes by | 2,700 | 120 | 3.6 s |

The last three differ by about as much as repeated runs do. The longer patience showed no gain, and slows the recovery from a liar, so it went.

**The brake** is a window for each log that follows delay. A flight that left as one of n and took t shows that n × 3.5 s / t would have fitted, or at least n / 2.
When most recent flights are late or lost, the window becomes the mean of that. Each prompt receipt widens it by one. Rejected by reasoning:

| Option | Why not |
|---|---|
| Shrink by a constant for each late flight | From 8,192 it takes several round trips of 8 s to bite, and then overshoots to the floor. |
| Shrink to the number now open | Flights time out in bulk, so that number is near zero just then. |
| A running average over flights, to ignore liars | Losses arrive together, at a step. Fifteen in a row look like overload. The counts fade with time instead. |
| A target under 3 s | A log may take 2 s. It could then throttle its own heads at their relays. |

The price: the shortage falls on the busiest log at the busiest relay, and an old fork there waits for that backlog.

## What the brake uncovered

**One home can be the bottleneck.** With one auditor of 12 cut off, the next takes two arcs, and needs 110% of its core. Referrals to it filled each
entrance's window for the log, so heads of all other homes waited too, and throughput fell from 5,500 to about 2,000 a second. We inferred this from the refusals between auditors, in a run
that also shared its cores. An entrance now takes the next home when the first owes it more than twice what another does, plus 32.

**A cut-off auditor was found out late.** `auditor-alone` missed its 10 s with no overload: forks crossed 16 s after the cut. That is 10 s for a held poll to fail, 5 s for
a restart to be ruled out, and a tour. The homes' calls had known after 3 s, so the feed now heeds them. Worst fork: 13.2 s before, 8.3 s after.
The one fork that was left had waited 7 s for a round. Its relay asked the cut-off auditor, which gathered crowds from ten relays only. We first suspected two
referrals timing out in turn, and a trace disproved that. Relays now prefer an auditor that reaches most others.

**The rig starved its own logs.** Ten thousand ticket goroutines queued on one mutex. Go's collector walks such a queue for each stack that it shrinks,
which took 65% of the rig's time, and 7 to 9 cores.

**Stand-ins kept a partition's copies.** They now put each copy at its homes where those answer, and offer a home that comes back only what it missed.

**Mending crowded out live heads.** With all of the above `partition.toml` still failed one run in four, with a quarter of the machine idle. After the heal each auditor
offered 16 arcs at once, on one core. We take it that live calls queued behind those: some passed their 3 s, homes were marked down, and that made more strays.
Large offers now go one at a time, each followed by a rest four times as long, unless a keeper is lost or has just started. One instrumented run each, on 32 cores:

| After the heal | Homes marked down a second | A receipt takes | The backlog is gone |
|---|---|---|---|
| 16 arcs at once | 1 to 5 | 2.0 to 3.5 s | not in 45 s |
| taking turns | none after the first seconds | 1.3 to 2.2 s | after about 20 s |

That failed run also showed a fault in the checker. It counted a larger fork's wait for its log to grow as time after the heal, so any run of over 110 s failed.

## Where the time goes now

After the heal in `partition.toml`, on 24 cores and before mending took turns: relays 10.6 cores, auditors 7.2, the rig 3.0. Both profiles are flat. At an auditor, signatures are 13%,
mending 16%, and reading tiles to see whether a head is urgent 6%. An earlier guess that the last was the place to start was wrong.

Delay costs CPU by itself. Nearly every head then gets a notice, which doubles the calls between relays, and waiting clients ask for their tickets again.
A notice delay that follows the load would save about one core here. It is not built, since a slow log could stretch it.

## Not shown at full size

All of this was measured with 72 nodes. One try of `full-daily` on 28 cores of one machine, beside the unit tests, saturated both CPU and disk: the flooders
delivered 1% of their rate, 62% of hand-ins were acknowledged, one look-up denied a held head, and some forks were not everywhere after six minutes. So the brake
does not save a network whose calls all time out. We did not profile it, and had no control on earlier code.
