# The busiest relay's core

**Problem.** Among 480 nodes, the relay with 1,650 hand-ins a second decides the worst exposure. Nobody had measured a relay's core against its goals: 3,300 hand-ins a second cold, and 10,000 mature.

## At full size

This is one profile of e8947d7, 10 s long, in a cold network before any fault.

| | |
|---|---|
| CPU | system calls 20%, marking garbage 17%, checking heads 10%, receipts 5%, collects 4% |
| Garbage | 46 MiB a second. Encoding messages made 15% of it, and reading frames 9%. |
| Live heap | 111 MiB: tickets and their bridges 28, bytes decoded from peers 10, the store 8, unread heads 7, TLS buffers 7. Stacks took 21 more. |

The relay got only 65% of a core, while hundreds of clients waited. Its VM had other nodes, so the likely cause is that the VM was full. That was not confirmed.

## What each change gains

Nothing in the profile is both large and needless, but the collector's share follows the garbage. Each figure is the bytes allocated at the changed lines,
as a mean of three cold runs' profiles. No change's CPU is clear of the noise by itself.

| Change | KB for a hand-in, before | After |
|---|---|---|
| Answered requests give their buffers back. A parcel was encoded into new memory for each custodian. | 6.5 | 0.3 |
| A collect copies no slots, spans or common head to the heap | 4.6 | 0 |
| Streams' messages are read into reused buffers | 4.5 | 0.3 |
| A receipt is kept once, and its subject is made on the stack | 2.3 | 1.0 |
| `TCP_INFO` is read onto the stack | 1.1 | 0 |
| An unread head keeps only its bytes | not measured | |

A page's block is also parsed on the stack, and its row searched by index first. `BenchmarkRecall` went from 29.3, 28.1 and 25.8 µs to 25.5, 26.5 and 25.4, and from 3,168 bytes to 2,720.

Reusing a request has a trap. A custodian could reply before it has read its parcel, and would then be sent the buffer's next contents, with another custodian's share.
So a call ends well only once its request is written, and a failed call keeps its buffer. `TestAnUnsentRequestIsNotOverwritten` (peer) has the cases.

## Together

`relay-1` had one core of a busy AMD EPYC VM. Two more had the rig, three auditors and the other relays: 13 cold, and 7 with `history = "2880h"`. Stores were in memory.
Three cores cannot carry `one-relay.toml`, so the rig was changed to send 85% of its standard hand-ins to `relay-1`. Each figure covers 10 s, after 12 to 15 s of load, with the profiler on. Old and new ran in turn.

| For a hand-in | Cold, 510 a second: e8947d7 | With the changes | Mature, 1,020 a second: e8947d7 | With the changes |
|---|---|---|---|---|
| CPU, µs | 843, 902, 692 | 823, 694, 584 | 350, 375, 357 | 335, 339, 455 |
| Over the rig's CPU, which shows the host's speed | 0.96, 1.06, 0.89 | 0.86, 0.88, 0.81 | 0.78, 0.81, 0.76 | 0.74, 0.76, 0.78 |
| Allocated, KB | 56, 69, 52 | 44, 44, 36 | 23, 22, 25 | 19, 19, 25 |
| Allocations | 293, 339, 241 | 269, 237, 205 | 120, 118, 128 | 110, 109, 145 |
| The relay's live heap, MiB | 42, 42, 34 | 57, 32, 29 | 38, 41, 37 | 35, 33, 56 |
| p99, ms | 2,195, 475, 179 | 2,408, 178, 133 | 145, 155, 303 | 146, 156, 958 |
| The rig's own worst delay, ms | 2,040, 498, 118 | 2,484, 132, 68 | 53, 254, 348 | 57, 165, 1,009 |

The first cold pair overloaded the two cores, and ended with heads still on their way.
An earlier cold series, with the first four changes, gave 588, 456 and 743 µs against 550, 630 and 487, and 36, 35 and 41 KB against 50, 62 and 45.
So the garbage is down by a quarter when cold, and the gain in CPU is between nothing and an eighth. These relays were far from their memory limit, and marked for under 2% of their time.

## Both goals are missed

| µs for a hand-in | Median | Goal | Roofline |
|---|---|---|---|
| Cold | 694 | 300 | 125: three checks at 19, and two connections at [34 in the kernel](door-sockets.md) |
| Mature | 339 | 100 | 45: half a check, and one connection |

The roofline leaves out proofs, pages and copies. A full core would be somewhat cheaper for each hand-in, since it wakes less often. No run had a p99 under 50 ms, which [custody's beat](custody-beat.md) alone exceeds at these rates.

## Not kept

| Idea | Why |
|---|---|
| Brief tickets without the almanac's proofs (code not kept) | Those were 11 of 113 live MB, but a client that collects without `skip` would miss them. |
| Auditors remember the digests of checked heads (code not kept) | It was tried and rejected, and its figures were not kept. It cannot help a relay. |
| Wider tables for Ed25519 | Not built. The library reads whole rows, and a table that is read by index would make a head that was just checked quicker. |
| Receipts that point into their frame | Not built. One kept receipt would hold a whole frame, outside the road's bound. |

**Wrong guess:** that the pacer gave the relay's core to other processes. It has not yielded to the kernel since 731bd34.
