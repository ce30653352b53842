# A load generator that offers 150,000 hand-ins a second

## How it works

Each hand-in is a goroutine, started by a Poisson clock and timed from the moment at which it was due.
The first attempt uses a small HTTP/1.1 client of the rig's own, on a bounded pool of connections to
each relay. Only retries go through the `client` package, over the same pools. net/http was not
tried for first attempts.

## What went wrong

The first run at 150,000/s, against 20 real relays, collapsed: 684,000 of 1,498,000 hand-ins were
acknowledged, while the busiest relay used 57% of its core and the rig 12 cores.

- 40% of the rig's CPU was in `runtime.adjustsudogs`, under the collector's shrinking of stacks, with
  tens of thousands of goroutines queued on the channels that bounded the pools. The queue is now a
  semaphore, with at most 2,048 waiters for a relay. The channel is in 56f425d.
- 22% was in dialling. A request that had queued for most of its second then timed out on a good
  connection, and closed it. The relay now gets its whole second after the queue.

Before that, a blackout of all relays had shown the same cost of dialling, so a pool remembers a
refusal for 50 ms.

Measuring the driver against real relays was the wrong idea. Under Zipf the busiest of 60 gets 32,000/s
of the 150,000, and it already used 72% to 83% of its core at half that rate.

## Figures

32 cores of an AMD EPYC that ran nothing else.

| Against | Offered | Acknowledged | p99 |
|---|---|---|---|
| stand-ins (`BenchmarkOffer`), in a process that has run the row below; 6 runs | 200,000/s | 199,600/s at the first try | 5 to 21 ms |
| stand-ins, in a fresh process; 6 runs | 150,000/s | 99,500 to 149,600/s at the first try | 7 ms to 2.5 s |
| 60 real relays on the same machine; 3 runs | 75,000/s | all | 112 to 238 ms |
| the same (`scenarios/overload.toml`); 3 runs | 150,000/s | 66% to 91%; the rig shed the rest | 3.7 to 8.1 s |

A fresh process that starts at the full rate can stall for a second or two. The cause was not found.
Once a backlog forms, retries make it worse, and the rig sheds hand-ins past 100,000 under way. The
report shows that, and the rig's own lateness, so that neither is taken for the product's. Spread a
peak over several drivers.
