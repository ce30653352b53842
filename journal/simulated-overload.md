# The collapse as a test that needs no quiet host

## The problem

On real processes a network that was offered twice its capacity acknowledged 40% of it in time, and did not recover. Each such run needs a machine to itself, and a busy
host gives the same symptoms. The simulation could not show any of it: work took no time, and its clients bypassed intake and never came back.

## What was built

`internal/rig/sim` has, for tests that ask for it:

- **A core for each node** (`cpu.go`), which does its work in order. Frames, checks of heads, writes, syncs, requests to logs and clients' requests have prices.
- **Ports** (`port.go`): the real `intake.Serve` on connections in memory, behind a model of the rig's proxy.
- **Clients** (`clients.go`) that retry and collect as the rig's do.

The product gained one field for it, `intake.Config.Cores`.

The prices are estimates from the profiles of a cold hand-in on 54 real nodes: 4.6 ms, 11.6 frames and 21 checks. They were not fitted any further.

| Work | Price |
|---|---|
| One end of a frame | 15 µs and 8 ns a byte. A real one takes about 60 µs, but see below. |
| A check of a head; the rest of a hop's work on it | 35 µs; 35 µs |
| A write; a sync | 5 µs and 10 for each change; 60 µs |
| A request to a log | 120 µs and 12 ns a byte |
| A client's request; its answer | 40 µs and 8 ns a byte; 20 µs and 12 ns a byte |

At 480 nodes these make a cold hand-in 6.2 to 6.7 ms at 1,100 a second. Real machines took 7.4 at 11,000.

A simulated hand-in costs the host about as much as a real one. So the cores are 30 to 35 times slower than real ones, and 8 relays and 5 auditors carry 55 hand-ins and 160 receipts a second.
Three minutes of overload then take one to two minutes of one core.

## Choices, and wrong guesses

| Choice | Why |
|---|---|
| Work that may be done under a mutex only joins the queue, and nobody sleeps for it | Simulated time stands still while a goroutine waits for a mutex. |
| Frames cost a quarter | Beats do not slow down with the cores, so a slow network has 30 to 50 frames for a hand-in. At the full price, auditors were 80% busy at 30 hand-ins a second, and 99% at 50. |
| Three relays get 60 empty visits a second | Without them the wait for a round, 5 s, hid all else. |
| The proxy lets a relay have 512 unread requests divided by its slowdown | They then take as long to read as on a real core. |
| A paced loop keeps the core for 10 ms at most, or in one network for as many heads as on a real core | See below. |

**The first model had no bound on a paced loop's slice.** Queues grew to half a second, and it showed a collapse of slow relays (no acknowledgement, and 2.5 times the usual receipts) that went away with the
product's own bound of 10 ms. But with that bound a slow auditor takes in so few heads that none waits 2 s, so the old code's worst loop did not show either, though real auditors had it.
Neither reading of a slow core is the true one. The tests have both: `network` and `long-slices`.

**The first observer asked `/v1/heads`,** which calls all other auditors. That was up to 30% of their work, and the observer waited in their queues: refuted forks seemed to take 5.6 s, and took 2.3.
It now follows their feeds.

**"Timely" alone cannot tell a collapse from impatience.** A client that is let in at its fifth round is late whatever the relay does, and clients go on for 30 s after an overload.
So beside the goals of timely acknowledgements and of recovery in 10 s, there is one for all acknowledgements and one for recovery after the last retries.

## What each change gained

`-surge 2x120,0.67x40 -surge-on long-slices`, three runs of each, with the last form of the model. Each row has the changes above it. The clients and the forks are the same in all runs, and only the order of goroutines differs.

| After | Timely a second, of 110 | Receipts a second | The same two in the last 10 s | Old forks not out at the end, of 40 | Refuted forks: median; worst | Late hand-ins afterwards |
|---|---|---|---|---|---|---|
| Nothing (35428163) | 19 to 21 | 18 to 20 | 0 to 1; 0 | 35 | 12 to 16 s; 21 to 31 | to the end |
| The heartbeat (a0919dff) | 20 to 21 | 16 to 17 | 0 to 1; 0 | 34 to 35 | 16 to 17 s; 35 to 44 | to the end |
| One line for each log at a home (9d260abb) | 49 to 60 | 198 to 199 | 12; 189 to 225 | 25 to 30 | 3.3 to 3.6 s; 5 to 7 | 19 to 22 s |
| The almanac, and three minutes of acknowledgements (9b95e0c8) | 107 to 108 | 187 to 198 | 99 to 102; 202 to 220 | 14 to 17 | 3.3 to 3.8 s; 6 to 11 | none |
| One table of peers (dbbfea7a) | 108 to 109 | 192 to 197 | 100 to 103; 180 to 210 | 15 to 16 | 3.1 to 3.2 s; 11 to 12 | none |

- At first 59% of the auditors' work and a third of the relays' was `home.keep`: copies of heads that were taken for unresolved because they had waited for the auditor's own core.
- With that gone, `retry` still multiplied: 1,800 to 2,300 tries a second for 103 clients, and 40,000 spare heads.
- The old forks of the last two rows are in a backlog that drains. With 10 ms slices, the last is out after two to three minutes.
- The table of peers changed nothing here that three runs can show, except that the worst refuted fork was 11 s in all three. It came about 10 s into the overload. The cause was not found.
- With 10 ms slices (one run each), timely acknowledgements went from 50 a second, and 11 in the last 10 s, to 110. With logs that answer in 2 s, at two thirds of the capacity, the worst old fork went from over 64 s to 4.1.

## What is still missed

These are three runs of the long tests, at 85da0500 and 13b8fab7. Shares are of the capacity, and bold misses its goal. K48 excuses those, and a few that are close.
Two more at 1758e1b9 missed the same goals, but for the worst refuted fork at ten times, which one of them met.
Acknowledgements can pass the capacity because a relay takes three minutes of its road's work, and receipts because a full road has larger batches.

| Case | Acknowledged | Timely | Receipts | Late afterwards | Worst refuted fork | Worst old fork |
|---|---|---|---|---|---|---|
| Twice the capacity | 200% | 200% | 125% | none | 3.6 to 4.3 s | 93 to 154 s |
| Four times, with long slices | 332 to 348% | **64 to 83%** | 127 to 131% | 4 s | **6.9 to 7.4 s** | |
| Ten times | 369 to 377% | **40 to 42%** | 138% | **25 to 31 s** | **5.2 to 5.4 s** | |
| Half of each core for 30 s; shares of what half carries | 260% | 230% | 124% | none | **5.8 to 7.5 s** | 29 to 50 s |
| Slow relays, twice | 148% | **21%** | 169% | **18 to 47 s** | 4.6 to **5.2 s** | **lost** |
| One relay, four times | **72%** | **21%** | **72%** | **20 to 24 s** | 2.0 to 2.3 s | |
| One mature relay, ten times | 115% | **63%** | | **21 s** | 0.9 to 1.1 s | |

- **Timely acknowledgements and recovery** are missed where clients are turned away. Their later rounds then take most of the places, and go on for 30 s.
- **Slow relays lose 13 to 18 of 32 old forks,** which were handed in once and got `retry`. Receipts run for five minutes after the backlog is empty, so the queue of unread heads was probably full. That was not checked.
- **One relay at four times its capacity** spends 40% of its core on reading and answering requests, three quarters of them with `retry`. On real sockets the porch would reset those.
- With logs that allow five requests a second, or answer in 2 s, every fork of a cold start was held within 6.1 s.

## Ceilings at 480 nodes

One network of 400 relays and 80 auditors, with four logs and two hours of almanac, is counted for 3 s as it is, and for 3 s with old heads that no page has.
Its start takes 80 of the test's 180 s of CPU, so two networks would cost half as much again. The counts include idle work, and checks are those of heads.

| For each hand-in | Frames | Syncs | Checks |
|---|---|---|---|
| Mature, at 11,000 a second, six runs | 1.74 to 1.92 | 0.12 to 0.13 | 0.10 |
| Its ceilings | 2.1 | 0.15 | 0.13 |
| Cold, at 1,100 a second, six runs | 51 to 52 | 6.7 | 30 to 34 |
| Its ceilings | 60 | 7.7 | 39 |

Most mature frames do not grow with the load: a relay has about 29 ends of heartbeats and 24 of leases a second. The cold counts are high since batches are small at that rate.
A simulated second at 11,000 would take about a minute.

## What it costs CI

The goals take 9.5 minutes of CPU on one thread each, and 11.5 and more on four, so CI gives them one. The ceilings take four minutes.
To stop the clients once no backlog is left saved under a minute, and made the wait for old forks easier. It was dropped.

## What it cannot show

It has no kernel, so no porch and no sign that a client has left. It has no collector, no memory limit, no TLS and no peer's share of a server. Reads, syncs' waits and nodes' own signatures are free.
So the goal that nodes stay within their memory is not tested here, nor one relay's collapse under new connections.
The product's bounds in heads and bytes are 30 times larger beside a slow core's pace, and each step takes 30 times as long.
With cores six times faster (`-surge-speed 6`), an auditor's queue was still about 100 ms.
