# Mending that costs what differs

**Problem.** After a partition on one core, `replica.scan` took a third of the CPU. Both ends read and hashed every record of each differing bucket, under the store's lock.

Each bucket now lists its records in memory, at 24 bytes each: 120 MB for five million. The asker reads nothing, and the giver only around what it sends.
Digests of 8 bytes were not tried, since a log could make two collide. A request still has 16 bytes for each record of a differing bucket.

That was not enough. Dozens of pulled pages were verified at once, and receipts queued behind them. A node that is ready now verifies one at a time.

`surge -cores 1 -capacity 283,250 partition`, one run each, on a shared AMD EPYC. Other commits came between the rows.

| | Receipts a second in the worst 10 s | Worst fork after the heal |
|---|---|---|
| before (198e4d7) | not measured | not drained in nine minutes |
| the lists | 3 | 43.9 s |
| and one page at a time | 107 | 18.7 s |

Both miss the case's goal. They ended once their forks were out, with the backlog still growing, so neither shows that it drains.
In the last, the scan took 7% of the CPU just after the heal, and verifying and storing records 23%.

## Five million heads

`BenchmarkRefill` (e2e) ran once, before both changes: six nodes and the clients on four cores, with the stores in memory.

| Figure | Value |
|---|---|
| Forks served after | 0.05 s |
| Worst exposure | 4.1 s |
| Refill | 161 s, or 31,000 heads a second |
| Signatures and proofs that the four cores check | 87,000 a second, measured beside other load |
| The auditor | 2.4 cores, 13,000 heads a core-second, 312 MiB |

That is 35% of the four cores' rate, which misses the goal of half, and 60% for the cores that it got.
Before that, the three relays and two auditors were busy for 18.5 minutes with the relays' part of the heads. That was not profiled.
[Later runs](zones-at-size.md#five-million-heads) had more cores.
