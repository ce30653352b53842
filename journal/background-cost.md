# What a node costs when little happens

## The problem

An idle relay in the full network took 2.2% of a core, its cost grew with the network, and 480 nodes under load did not fit on
32 cores. Go's own profiler leaves out the runtime's monitor thread, so the profiles here are from `perf`, over many nodes at once.

The guess was handshakes and signatures. In an idle relay of a 60-node network they came to about 1 of 12.4 ms a second. Half was
the kernel, and the largest single item, 3.5 ms, was the monitor thread. The node switched context 290 times a second.

The machine was shared, and the same build varied by half from one run to the next. So variants ran side by side, on different
nodes of one network. Figures are milliseconds of CPU a second, from one run of 16 s each.

## The monitor thread

Any system call wakes it, and it then sleeps 20 µs at a time, plus the kernel's slack of 50 µs, until the process is idle again.
With 60 relays, 12 auditors and 1,650 hand-ins a second:

| Variant | Relay | Its switches a second | Auditor |
|---|---|---|---|
| as it was | 21.7 | 677 | 36.7 |
| sockets read and written by raw system calls, which do not wake it | 18.7 | 496 | 30.1 |
| timer slack of 0.3 ms | 18.8 | 514 | 31.7 |
| **timer slack of 1 ms** | 17.4 | 401 | 29.6 |
| 1 ms and raw system calls | 16.5 | 316 | 27.1 |
| 4 ms | 15.6 | 265 | 26.3 |

Raw calls need a `net.Conn` of our own, and leave the runtime without preemption for a while. On top of slack they gained 5 to 8%,
so they were thrown away. A slack of 4 ms is too near the 10 ms allowed for an acknowledgement.

Slack for that one thread would be best, but setting another thread's takes a privilege. `syscall.AllThreadsSyscall` fails in a
build with cgo, which is Go's default. That left setting it and executing the program again.

## Other wake-ups

`strace` showed most wake-ups to be timers. With 100 relays and 20 auditors, idle, each row on top of the last:

| Change | Relay | Auditor |
|---|---|---|
| none | 8.2 | 14.0 |
| Pebble without the 100 ms ticker of its compaction scheduler | 7.5 | 12.7 |
| no pause after a stream's reply that was long in coming | 7.1 | 11.6 |
| growing a handler's stack in one step (dropped) | 7.1 | 11.6 |

## Streams

Under load an auditor made 93 stream calls a second and a relay 29, nearly all for entries that it had. Slowing the streams that
bring nothing new was rejected on paper: the stream that one day brings a fork looks just like those. The sender knows more. What
a relay publishes goes out at once, and what it only heard waits for a round every 2 s, unless it has lost its auditors.

## The tour

The rule that a node tries all others within 4 minutes makes one part of its cost grow with the network. That part can only be
made small.

| Option | Outcome |
|---|---|
| Keep all connections | Not built: a thousand sockets and their buffers. |
| Session resumption | It keeps the key exchange, and needs a ticket for every peer. [Tried later](visit-sketches.md#what-a-visit-costs), it saved nothing. |
| P-256 for X25519 | Kept: 66 against 103 µs in Go's benchmark. |
| Calls in both directions on one connection | Not built. A reader that waits for a peer's share would hold up replies. |
| The visitor shows its keys too | Kept. From the second tour on, a pair needs one handshake for two. |

The first showing asked for the cursor in a call of its own. In the simulation's first tour, before any visit is saved, that took a
relay among 900 from 54 to 68 calls a second. Its bytes nearly doubled too. The cursor now comes with the list, and
the keys of that list are not shown back. The first version also stopped its list at any
entry newer than 3 s ago, so one stored under a clock that ran ahead would have hidden the rest.

Keys still cost 33 bytes for each entry and peer. In a flood of replays at full size, visits and answering peers took a third of
the machine. Lists then came from the store, and each key was a CBOR item. They now come from memory, as one string.

## What was not reached

With 20 replaying relays, 480 nodes still do not fit on 32 cores. Without them the machine has a third to spare. The attackers
take 4.5 cores themselves, and an auditor goes from about 5% to 16%, since each verifies and stores every replayed head and its
link. A much narrower lane at the relays did not change that.

Traffic between peers is not flat. The simulation's test measures the first 30 s, when lists are short. Measured after 200 s, a
relay's bytes a second grow from 13,000 with 50 relays to 36,000 with 400. Before this work they grew from 15,000 to 44,000.
[Sketches](visit-sketches.md) later removed most of that.

Short runs also flatter memory. An idle relay has 49 MiB after two minutes in the full network. In a network of 11 nodes it had
61 to 64 MiB after 21 minutes and up to 66 after 35, of which 25 MiB are pages of the binary. Shrinking the caches was not tried.
