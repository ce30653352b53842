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

## With a connection for each request

With tickets and new connections, the rig took 1.3 ms a hand-in. The goal was 0.4 ms. These are `BenchmarkOffer/cold` at 13,800 a second, on eleven cores of a busy machine.

| The clients' sockets | µs a hand-in, in each run |
|---|---|
| On Go's poller | 387, 419, 425, 435, 445, and one collapse |
| One `poll` of all that wait, each millisecond (439e4c4) | 342 |
| An epoll of their own, asked each millisecond | 299, 345, 353, 369 (which fell behind), 431, 442 |
| **The same, after one plain read a millisecond later** | 280, 299, 310 |

I expected `poll` to win, since it registers nothing. But real relays keep hundreds of clients waiting, and it then took 8% of the rig.
Half of what is left is the kernel's, and a fifth is signing old heads.

| Other change | Gain, in profiles of one small run each |
|---|---|
| The search of the disks reads a word at a time, into one buffer | from 4.0 to 2.0 s |
| A log's root is computed directly, from a flat table | from 2.3 to 1.5 s |
| A log's answer is one write, of a tile that is not copied first | none at the rig that could be told from noise |

The whole rig took 0.5 ms a hand-in against a mature network at 5,000 a second, and 0.8 ms against a new one at 2,500. So the goal is missed. Each request to a log costs
about 0.1 ms in net/http, and a new network makes two for each hand-in. At 600 a second the rig still takes 1.4 ms, since every event wakes a thread.
