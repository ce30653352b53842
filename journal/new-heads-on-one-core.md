# New heads on one core

**Problem.** A relay should acknowledge new heads at twice the rate of a three-member etcd, and at moderate load within
10 ms at p99. At 500 new heads a second the first measurement had a median of 4 ms and a p99 of 56 to 74 ms, with the
core about half idle. Without the mix the p99 was 8 to 30 ms.

**Cause.** On one core, Go looks at the network only when nothing can run, or every 10 ms. An acknowledgement needs that
several times, at the relay and at its custodians. Mix steps, pages of feeds and the store's flushes each ran for 10 ms
and more, and custodians hold the same data, so we suspect that they flush together.

**What we tried**, with `costbench -rows acknowledgement-busy` and its forerunner. Each cell is the p99 in ms with all
relays up. The first five rows are one or two short runs, on a host whose speed varied by a third between runs.

| version | p99 | |
|---|---|---|
| as it was | 56 | |
| long loops sleep 50 µs after each 1 ms | 64 | We think that six feed readers in turn still left no moment without work. |
| the same, and live feeds take turns | 26 to 33 | |
| `GOMAXPROCS=2` on the one core | 29 | |
| all three | 20 | Settled hand-ins fell from 45,000 to 32,500 a second in one run. They are the main job, so we dropped this. |
| as it was (07d1ae1), three runs | 31 to 34 | |
| **1 ms of sleep after each 0.5 ms, also in flushes; feeds take turns; a sync gives up the core** (8b0e469), three runs between those | 16 to 21 | At 100 a second: from 8.7 to 13.2, down to 4.0 to 5.4. |

We measured the last row's changes together, and cannot say what each is worth. Giving up the core in a sync did nothing
for the best rate alone: 5,200 to 7,500 a second, against 4,800 to 6,000. It uses two functions of Go's runtime by
`go:linkname`. The sleeps leave paced work at most a third of a core, even on an idle node.

**The rate misses its goal**: 0.6 to 1.0 times etcd, and not 2. We had guessed that custody would be the cost, but
sealing and sending parcels take under 10% of the relay. In a profile of that load, signatures took 39%, look-ups of unknown
heads in the store 10%, the mix and the feeds 13%, and roots from the mirror 6%. One core checks about 25,000 signatures
a second when it does nothing else, and etcd made about 9,000 puts, so the goal would leave 15 µs for all the rest. Next
we would try a wide precomputed table for each log's key, and a filter of stored heads in memory.

That rate is also a burst. The mix publishes about 1,000 heads a second for one relay, and the pool holds the rest. The
14 logs of the target sign a few a second between them.

**Memory.** Twelve thousand heads a second for half a minute, over 3,000 connections, took a relay to 270 MiB. We blamed
the pool of 200,000 heads, but with half of it the peak was still 258 MiB. Lowering the collector's limit from 200 to
176 MiB as well gave 240 MiB, at the price of slower answers once the pool is full (p99 from 0.4 to 0.9 s). Each is one run.

**A mistake.** One experiment showed a 45% gain from the change to syncs. The change had not been wired in, and the gain
was the host. After that we kept only what won in alternating runs.
