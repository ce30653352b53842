# What 480 nodes showed that 72 did not

The runs used 400 relays, 20 of them flooding, replaying and dropping, and 80 auditors, at 11,000 hand-ins a second, on
one-core machines in three regions 80 ms apart. Before them, every 60-relay scenario had passed at least once.

| Run | Change before it | Median fork | Worst fork | Forks that never came out |
|---|---|---|---|---|
| 1 | | 81 s | 119 s | 9 at no auditor, and many at only some |
| 2 | one link for each old head; sweeps remember what they declined; shed heads are read later; a core for each auditor | 3.5 s | 20.9 s | 1 |
| 3 | half of each throttle kept for light clients; the observer fixed | 2.0 s | 7.9 s | 0 |

Run 1 also had two or three auditors on a core, because fewer machines started than were asked for. So the step to run 2 mixes
fixes with hardware, and I did not separate them.

## A lagging network made more work for itself

Run 1 had only 5,700 distinct heads, yet the median relay moved 5 MB/s. A profile of an auditor put 59% of its time in sweeps.

- **Links multiplied.** A link's key included the tip that it led to. Three auditors ask first, and the rest only if no proof has
  come in some seconds. Once the feeds lagged that long, up to 80 could ask, each for its own tip, and every node stored them
  all, which made the feeds lag more. I inferred this from the code and the traffic, and did not count the links. For a log with
  tiles, links from one tree are now copies, and the later askers wait longer when many heads are open.
- **Declined heads were fetched for ever.** Each node keeps a different part of a flood. Every visit listed the other parts, and
  fetched them, to decline them again. Nodes now remember those keys.
- **The fetch loop was quadratic.** After each 256 keys it looked all the rest up again.
- **The test for "old" read a tile from disk**, 118 µs, for each unknown key of each list. It now compares two numbers.

## Overload lost forks

An overloaded relay answered `retry` without reading the head. I had written that down as a limit: the client goes to its next
relay. But the promise counts from the first honest relay, and on saturated machines it was not rare: a fork storm and a flood
at 60 relays each lost forks this way, and it is the likely cause of the nine in run 1. Overload is mostly many copies of few
heads, so keeping one copy of each shed head is cheap. They are read later, at 400 a second.

## Twenty addresses shut a victim out

The one fork lost in run 2 was weeks old, and handed in at an attacked relay. Each address could use 32 of the relay's 512 old
heads an hour. That was tuned with 3 flooders, and 20 × 32 is more than 512. Now the second half of each throttle is only for
an address's first four.

## A wrong guess: the 20 s stall

In run 2 all forks were held within 6 s, but forks 19 to 54 were all "proven" at one moment, up to 21 s late. It looked like a
lock in the judge. The auditors' own logs showed evidence arriving steadily. The rig's observer read a node's feed to its end
before it asked for evidence, and at 80 ms a round trip a growing feed has no end.

## Two more, found by the last check

| Scenario (seed) | Before | After, one run with the same seed |
|---|---|---|
| `full-lost-relay` (19) | 2 of 103 forks at no auditor | all out; the two within 5.1 s |
| `full-random-faults` (20) | 2 honest heads refused as tags | none of 43,730 |

Both causes were inferred from the code and then reproduced in a small test that fails without the fix. Timing differs from run
to run, so one clean run supports a fix and does not prove it.

- **The store of shed heads was the one queue without shares.** It evicted at random, and a head that is shed is never verified,
  so twenty flooders turned it over without being charged. Once it is a quarter full, a client now holds a 32nd (`dffe475`).
  About 25 addresses still overflow it.
- **A relay on an empty disk can date nothing.** Replays had spent the budget that undated heads share, so it refused a head
  that was minutes old. It now answers `retry` until it has watched the log for an hour (`b28079f`). Mixing such heads instead
  would let backdated tags out of every new relay. My first test for this passed without the fix: its head lay before
  the mirror's first tile, so it was throttled and never judged.

## The second round

The two problems that were left are in [latency-under-attack.md](latency-under-attack.md) and
[peak-and-front-proxies.md](peak-and-front-proxies.md). I had read the peak's report as 94,000 of 110,000 hand-ins a second offered. That was a mean
over the step, and all had been offered.

| | 450 small VMs, mostly a core for each node | 36 large VMs, two nodes a core, and the new code |
|---|---|---|
| `hourly`, worst fork | 7.9 s | 4.2, 4.9, 5.4 s |
| `hourly`, hand-ins that needed a second try | a fifth | none |
| `hourly`, the median relay's CPU | 18% | 4 to 6% |
| `peak`, acknowledged within 2 s | 94.6% | all but one in 17.5 million |

Code, load generator and machines all changed at once, and there was no budget to run the old code on the new machines. So I cannot say
how much of this is the product's. I suspect that the machines did much: with over 256 of them, the tunnel delays the first packet to
a peer that has been quiet, and a one-core VM pays for its tunnel from the relay's own core.

One 32-core machine still does not hold the network. Once it falls behind, each late hand-in is tried at three more relays, and it never recovers.
I would next cap the rig's retries, and then try a machine twice the size.

## With homes and rounds

174 VMs with 708 cores in three regions. The figures that stand are in [performance](figures-of-the-first-road.md#exposure-at-full-scale).

| Try | Result | Cause | Change |
|---|---|---|---|
| 1. Too few cores | collapse; relays with 29,000 goroutines and 700 MB | readers of the mirror queued behind a lock held across the disk | readers take a snapshot |
| 2. More cores | a storm of retries | one machine played the busiest log for everybody, and clients gave up after 0.5 s | every driver plays every log; a 1 s timeout |
| 3. One core for each node | 83.8% within 1 s; 7 forks never out | the six busiest relays were saturated, with 45% of their time in the collector at a 176 MiB limit | refuse early, drop served tickets, a 200 MiB limit |
| 4. Whole machines for the eight busiest | 100% within 1 s; worst fork 5.4 s | | |

One of these cores takes 600 to 1,100 hand-ins a second, and the busiest relay gets 1,650. I had expected one core to do, from
figures on a faster machine without attackers, and never repeated try 3 after its changes. For the same reason the peak fails:
ten times the traffic now means ten times the old heads to mix and judge, where the old rig's peak was nearly all settled heads.

One run of each kind was all that the time allowed, and the low rates shared their machines with other runs. I lost the first partition run's records to
my own script, and a profile of the second by looking too late. Schedule the profile with the run.

## With beats, credits and the almanac

### The question for many machines

On one 32-core machine, f91a7f5 passes `full-daily`: at 460 hand-ins a second the worst of 180 forks took 26.3 s, and none was turned away.
Its honest nodes took 25 cores for that, and the load was 157. Sixty relays already overload such a machine at 11,000 a second.
So one machine can answer for the low rates, and cannot answer this:

**With a core for each node and 80 ms between zones, do 480 nodes meet their goals at 11,000 and 110,000 hand-ins a second, and through a partition,
a power cut and a lost zone? Do 1,000 nodes at 25,000? If not, which node gives first, and what is in its profile?**

I expect about 100 busy cores at 11,000 a second, and as many again for the tunnels. So the first cluster has 30 eight-core machines with 16 nodes each, each node held to one thread,
and three for the clients and logs. The peak and the 1,000 nodes get more only while they run. Each run takes its profiles by itself.

### The first cluster

One run each, on eight-core AMD EPYC VMs. Their traffic goes through tunnels, which took about 1.5 cores of each.

| Code | Run | Machines for nodes, clients | Worst fork | Acknowledged in time |
|---|---|---|---|---|
| c0e0430 | `hourly-short` | 30, 3 | 7.6 s, at the busiest relay; median 1.6 s | 97.4% in 1 s |
| c0e0430 | `partition` | 30, 3 | six were not out a minute after the load had ended | 85% in 2 s |
| c0e0430 | `power-cuts` | 30, 3 | over two minutes, and some not out; 34 of 1,251 recoveries took over a minute | 68% in 2 s |
| not kept; before 898afb4, which records the run | `peak` | 52, 18 | over two minutes, and some not out | 48% in 2 s; 99.2% or more for its first 15 s |
| the same, not kept | `peak-mature`, cut to one minute | 52, 18 | 43.6 s; median 3.8 s | 99.88% in 2 s |
| 3294aa9 | `hourly-short`, cut to one minute | 51, 9 | 11.6 s, at the busiest relay; the next 3.8 s | 99.04% in 1 s |
| 3294aa9 with a custody beat of 125 ms | the same | 51, 9 | 3.2 s | 99.53% in 1 s |
| 3294aa9 | `zone-lost` | 51, 9 | 14.3 s, and nothing lost | 96.8% in 5 s in the worst minute, where 97% is wanted |

I stopped a first `peak` in its first seconds: the rig gave large relays eight cores, but the memory of one.

- **The busiest relay decides the hourly goal.** With `ack_within = "1s"` the rig's client gives up after half a second. Two round trips, a full door and custody take about that,
  so nearly half of that relay's clients left unanswered. A fifth of its core went to the collector.
- **A wrong guess: custody's beat.** I took it for the cause of those timeouts. Half the beat saved 29 ms at the median and a ninth of the timeouts, for 8% more CPU at relays. It stays at 250 ms.
- **Three machines were too few for the clients and logs.** They ran out of descriptors in the partition, and with nine the tail of 30 s was gone.
- **A slow log multiplied the auditors' work** in every run that collapsed. That is K141.
- **A false alarm.** The partition's report had wrong verdicts and heads that left without a crowd. I had started the runs back to back, with the same keys and ports.
  The six heads that I looked up were all first seen in the run before, and the auditor called heads conflicting 50 s before this run's first fork. Its last sweep also ran on into the next run.
  The rig now ends that sweep in time, and each run gets its own ports.

### The question for a second cluster

**Does the code with K141's fix recover from the partition and the power cuts, and hold the peak? What are the figures of the whole `hourly`, of `peak-mature` and of 1,000 nodes?**
One machine cannot say, for the reason above. A tunnel's two threads were near 100% at the peak, so this cluster has four-core machines, and the auditors have their own.
It has 384 cores for the runs at 11,000 a second, and 668 for the others.

A first try started four runs on the 384 cores, but I did not collect their records.

On one machine, 260dd13 had a worst fork of 73 s in `full-night`. That run failed as undecided, since its last sweep lacked answers. A limit of 20 s on that sweep was the likely cause. It is now a minute at this size.

### The second cluster

One run each of e8947d7, on 96 four-core VMs: 12 for clients and logs, 27 for auditors, and 57 with seven relays each.

| Run | Worst fork | Acknowledged in 2 s | Verdict |
|---|---|---|---|
| `power-cuts` | 18.2 s, with the 5 s without power and the start; median 2.1 s | 89.5%, and all but 13 of 1.1 million in the end | passed |
| `partition` | 104 s after the heal; 3 of 112 took over 10 s; median 1.8 s | 95.4%, and all in the end | failed; some of relay-4's heads were still not out when it ended |

So with K141's fix these two runs did not collapse. What is left is at the four busiest relays, while the median relay uses 11% of a core.

- **They had no core of their own.** Relay-1 got 65% of one beside six neighbours and the tunnel, with hundreds of clients in line.
- **Their road starved.** In four of six dumps, the beat was waiting in its pacer for the door. It had 6 to 8% of the relay's CPU.
  By its count of frames, relay-1 beat about twice a second, and offered 790 heads a second from a backlog of up to 48,000.
- **A backlog's memory costs CPU.** The collector took 18% of relay-1's CPU before the partition, and 48% after it.

### The question for a third cluster

**If the busiest relays have a core each, does a beat without a pacer get their heads out sooner, and what does it cost their clients? What are the figures of the partition, the peak, the whole `hourly` and 1,000 nodes then?**
One machine could not say. With 8 relays and 3 auditors at 4,000 hand-ins a second, the whole network fell behind with either beat:
52, 93 and 88% were acknowledged within a second with the pacer, and 85, 88 and 88% without.

### The third cluster

It had the second's size, but some of its processors were older, and its hosts took 18 to 41% of the cores, against 6%. My script also failed to raise the busiest relays' priority.
8a7764e ran `partition` with each beat. Both runs were overloaded before the partition began, and had not recovered when they ended, still under load.

| Beat | Acknowledged at all | Forks over 10 s after the heal, most of them not out | CPU for a hand-in |
|---|---|---|---|
| without the pacer | 32% | 44 of 112 | 33 ms |
| with it | 43% | 50 of 112 | 26 ms |

That does not compare the beats. It does show K48 at full size: with about half the CPU, the network did far less than half the work, while the clients' retries made nearly four times the requests.

I also started one 32-core VM for the zone scenarios, with no question that needed it, and gave it back after about a minute.

### The question for a fourth cluster

The third's question stands, and there is a new one: **was that collapse the machines', or the newer code's?**
The four busiest relays now get a VM each, and are pinned to one core of it. That makes 400 cores. The peak and the 1,000 nodes get 620 afterwards, if these runs are healthy.

### The fourth cluster

Its hosts took 4 to 9% of most machines' cores, and the network did not collapse. It ran `hourly-short` with 3fd5c1e, and then the same with the pacer put back.
[The beat without a pacer did better](the-beat-goes-first.md), though the other's run began worse. Without a partition, these runs point to the third cluster's machines, but do not clear the newer code.

### The question for a fifth cluster

**Does the newer code recover from the partition? What does the median relay cost among 900, where it takes 8.7% of a core among 400?**
The 1,000 nodes need 664 cores, by the fourth cluster's load. I leave out the cold peak: auditors take 38% of their cores at a tenth of its rate, and nothing has made them much cheaper since it failed.

### The fifth cluster

One run each of 3fd5c1e, on 166 four-core VMs. **I lost the records of 20 of the 21 drivers:** they were too large to copy together, and I gave the machines back before I had looked.
So these runs have no fork times and no verdicts. The nodes' figures are whole, and the clients' are of one driver.

| Run | Acknowledged | Median relay; auditor | Also |
|---|---|---|---|
| `thousand` | 8% at all, 1.5% in 1 s | 17%; 47% of a core | The relays' machines, with ten each, were 8% idle. That is overload, and says little of a relay's cost. |
| `partition` | 99.95% at all, 94% in 2 s | 16%; 78% | Just after the heal, the three busiest relays had 45,000 to 83,000 heads waiting. |

In `partition`, one auditor then had 29,500 unresolved heads, where it had 12 in the second cluster. Its CPU went to examining and comparing them, and the largest auditor reached 1,139 MiB.
That is [what is left of K141](a-slow-log-got-more-work.md#open). Auditors' disks were large from the first seconds, before the partition. I do not know what set it off, or whether the newer code has a part in it.
