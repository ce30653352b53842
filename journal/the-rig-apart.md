# Keeping the rig out of the figures

## The problem

At f30f5db8 one process played a driver's clients, logs and observer. In the ramps at full size it ran up to 19 s late, so nobody could say whether the network or the rig had failed to recover.
The checker's look-ups were in the product's cost. Each run bound its history again, on every machine.

## Three processes

The clients' process now starts one for the logs and one for the observer, with its own command line. It sends the observer heads through a pipe, and each child answers at the end with what it measured.
Making them jobs in the list of machines was the other way. It would have changed every command, and needed a port for the heads. A run on one machine without `--drivers` stays one process.

One run each at full size, at 33,000 hand-ins a second, on the same VMs. The second also has the two savings below, and its nodes' data was on another file system.

| | One process | Three |
|---|---|---|
| A request to a log: typical, slowest 1% | 13 ms, 471 ms | 9 ms, 195 ms |
| Timers late by up to | 326 ms | clients 153 ms, logs 48, observer 45 |
| Hand-ins late by up to | 533 ms | 539 ms |
| The rig's cores | 13.9 | 14.8: clients 8.9, logs 4.4, observer 1.5 |

Hand-ins are no less late. In the second run that was in the first 30 s only, and the cause was not found. It counts against the network's latency, and the table says so.

## The checker's look-ups

Nodes cannot say which of their CPU a look-up took, since it goes on at the homes. So `look_up_later` moves the look-ups out of the duration, and the report counts them.
Nine relays and nine auditors at 300 a second on four cores, three runs each in turn:

| For a hand-in | 0.56 look-ups | None |
|---|---|---|
| Frames | 14.9, 14.9, 15.0 | 6.0, 5.9, 5.7 |
| Auditors' CPU, ms | 2.5, 2.5, 2.7 | 2.0, 2.2, 1.8 |

So a look-up costs about 16 frames and 1 ms among nine auditors. Among 80 it later proved to be 160 frames. The checker follows at most 100 heads a second, which at 11,000 hand-ins is under 0.02 ms for each.
The switch is off unless a scenario sets it, since the checker then sees less. The polls that time forks stay in the cost.

## A history, once

Binding 1.2 million heads took each VM 31 to 54 s. With the pages at hand, a run's own binding took 1.7 s on the one that was looked at.
Sending one machine's pages to the others was not tried: each would fetch gigabytes, and all of them can bind at once.

All 120 days are 21,000 pages, and that showed two more costs. Asking for each page's size took the rig 15 s of CPU in a 30 s run with 15 relays. It now knows the sizes of those that it gave out, and takes 3.5 s.
And a history ended three minutes before an agreed start, to leave time for binding, so a third of the clients' heads were in no page at first. Logs can sign ahead, so machines now bind first, and wait.

## The clients' cost

`BenchmarkOffer/mature` at 14,000 a second on four cores, after 15 s of warm-up, with a connection for each hand-in. Its profile had 44% in the kernel, of which most is to connect and close, and 28% in signing old heads.

| Change | µs for a hand-in |
|---|---|
| Before | 116, 120 |
| Rare old heads no longer push common ones out of the cache | 107, 100 |
| A relay's name is resolved once | not measured alone; loopback has no names |

Signing a run's heads ahead was rejected: ten million distinct heads are the point of the traffic. Kept connections would halve the cost, but that is the scenario's choice.

## A bound that was the rig's

Behind a proxy, all drivers share 850 connections to a relay. A driver 80 ms away held one for the whole way, where a real proxy holds it only while its relay works.
By calculation that alone caps a relay near 15,000 hand-ins a second, and the busiest gets 16,700 at the peak. `round_trip` now adds the requests that are on the wire, for `large` relays.
A stalled relay thus gets more at once than a proxy would let through. No run at full size has used it yet.

## What is still the rig's

A driver that is short of CPU can keep an overload going. With 15 mature relays and the rig on four cores, 3,000 and 4,000 hand-ins a second from the nodes' first seconds left tens of thousands of clients retrying, and the driver up to 11 s late.
The relays had recovered within the run, and the clients had not. Reached by a step after 40 s, the same 4,000 were all acknowledged within a second. One run each. The table's last line tells the two apart.

## Why two drivers fell behind

In `ramp-peak` two of twelve drivers fell up to 26 s behind and shed 545,000 hand-ins, while all clients' processes used 11 to 20 of 96 cores. I suspected a serial loop, the poller's lock, or ports. It was none of those.

Their hosts took 4 to 5.5 of their 8 cores, and under one was idle. A healthy driver at 9,200 hand-ins a second needs 2.9: clients 1.3, logs and observer 0.3, and the rest for its tunnel and the kernel. So those two had no margin, but that would only have made them a little late.
The collapse was the driver's own. After a stall it started all that it owed at once. Answers waited behind those for a core, clients took a second of that for the relay's silence, and their retries kept the driver behind.

To repeat it, one driver on three cores played 9,000 a second against stand-ins that always answer in 80 ms. It was stopped once for 1.2 s, and for a part of every 20 ms. One run of 14 s each:

| Stopped for | | "No answer" | Never acknowledged | Worst | Memory | µs a hand-in |
|---|---|---|---|---|---|---|
| never | before | 0 | 0 | 0.12 s | 0.8 GB | 147, with a profiler |
| | after | 0 | 0 | 0.13 s | 0.8 GB | 124 |
| 60% | before | 12,274 | 0 | 3.5 s | 1.2 GB | 126 |
| | after | 0 | 0 | 1.3 s | 0.9 GB | 120 |
| 72% | before | 50,934 | 25,012 | 11 s, and growing | 2.4 GB | 151 |
| | after | 1 | 0 | 2.2 s | 0.9 GB | 127 |

Three changes went in together, and were not timed apart. A driver starts no hand-in while 256 others wait only for a core. It catches up at three times the rate. And it looks at a socket once more before it calls a relay silent.
None depends on how the network answers, and each hand-in is timed from when it was due. A far relay's answer also takes two system calls and a timer less, which these runs do not show beyond their noise.

Signing old heads is 38% of a client, and a sixth of its machine. A table of all 12.8 million signatures would save that for 1.2 GB. Six drivers in each site are simpler, and give more.

The old record, read again by driver, answers the question that it had left open. The ten or eleven drivers that kept up had 99.99% acknowledged in 2 s, at 110,000 and at 160,000. The network was then offered a twelfth or a sixth less than that.

## Passing clients on

With those changes 17 drivers were never 0.25 s late in a run that rose to 300,000 a second. Ten minutes later, on the same machines, one driver's host took 70% of its time. It did not collapse, but it ran up to 10 s late, and a run at 110,000 failed with 94.6% in time. The other 16 had 99.998%.
Its observer was behind the same starved tunnel, so forks seemed to take 2 s to spread.

Choosing drivers beforehand cannot help: that one had lost under 15% while it bound its history. More and smaller drivers only meet more hosts. So a driver that is 250 ms late now divides its next 30 s among the others.
Arrivals have no memory, so it need only name a share and a span of time. If another driver's answer is missing, it also plays that part itself.

This was tried only on loopback, once: of three drivers, one was stopped for 0.5 s in every 0.55 s. It passed its clients on twice in 40 s, 299 of 300 a second were offered, and all were acknowledged in 2 s.
