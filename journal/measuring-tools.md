# Tools to measure the network that users will have

**Problem.** Every cost figure came from a cold network with Ed25519 logs and plain HTTP, and was added up by hand.
The rig took 1 to 1.6 ms a hand-in. To offer 20,000 a second from eight cores it may take 0.4.

All figures are from three cores of a 32-core EPYC VM with a load of 30 to 70.

## The rig's own cost

With 8 relays and 3 auditors at 300 hand-ins a second, cold, the rig took 1.74 ms. In its profile, clients' connections were 29%, the logs' server 18% and signing 9%.
A cold hand-in opens three connections, since each look at its ticket is one. On loopback the rig also pays for the relay's half of each handshake.

| Change | Gain by itself, in `BenchmarkOffer` |
|---|---|
| Connect without package net | from 334 to 327 µs with one connection, which is within the noise |
| Eight times the slots for signed heads | from 327 to 314 µs |
| Both, with three connections | from 518 and 545 µs to 436 and 469 |
| Skim answers by their colons, which base64 lacks | skimming was 7% of the profile, but the total did not move measurably |
| Keep the leaf hashes of served tiles (`BenchmarkOldTile`) | from 57 to 14 µs a tile, for 8 MB a log |
| Pooled 32 KiB read buffers | not measured; the first figures above already have them |

In all, three runs each: 336 to 347 µs became 311 to 319 with one connection, and 509 to 594 became 440 to 455 with three. The logs and the observer come on top.
So clients that get their proofs at once fit the goal, and those of a cold network do not. Nobody has tried 20,000 a second.
Over a third of what is left is system calls, and a quarter is signing heads, which shrinks as a run repeats them.

Wrong guess: that the checker's look-ups were the cost. They are capped at 100 heads a second, and were 3%.
Not done: collecting tickets over a kept connection. It would save two connections, but change the traffic.

## A mature network

| Option | Verdict |
|---|---|
| Write records through the stores' packages | Fast, but tied to formats that are being replaced, and to one release. |
| Step every clock through 120 days | The truest. Rejected by calculation: the logs gain 272 entries a second, which is over 100 GB of hashes at each auditor. |
| Hand in every past head at the relays' doors | Chosen. It works with any release, and will feed an almanac unchanged. |

A day's 122,647 heads took 5 minutes with 1,536 under way, and about one core: each group waits 3.7 s for its proofs. Twice as many are now under way.
Each of three auditors then had 322 MB.

Before the road had streams, that day bought no CPU: 8.2 ms a hand-in on a disk, against 7.9 cold on tmpfs, one run each.
Requests to logs fell from 2.7 to 2.0, and heads let go at once rose from 19% to 36%. A known head still went up, and was judged again.

The first reuse of saved stores never got ready. Each run draws a loopback address, and a node keeps the directory that it has. Saved stores now fix the address.

## Counting

The kernel gives CPU and disk bytes, but not syncs or frames, and tracing system calls would change the cost. So nodes count those.
The rig reads their metrics only at both ends of the duration.
