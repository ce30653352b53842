# Why the rig did not show that old heads broke the network

## The problem

The first design passed every scenario, at 480 processes too, and failed under honest clients. The rig's clients
were at fault in three ways, and each looked reasonable by itself.

- **Old heads came from a pool** of 50 for each log, and were a tenth of the traffic. The record and the checker kept every
  distinct head at every auditor, so the pool was what kept them small. The tool's limit became the workload.
- **The warm-up handed the pool in**, on the argument that a network which had run for months would know those heads. It would
  know few of ten million. So nearly every hand-in was a table look-up, and no ration for old heads was ever spent.
- **Old forks were few**, and each had the whole unspent ration to itself. Nothing had an age between seconds and two weeks.

When replays did spend the ration, the checker was taught an excuse for old heads that never came out. That was the
sign that was missed. The excuse is gone.

## Seeing it fail

The released binary, 8 relays, 3 auditors, 14 logs, 300 hand-ins a second for 90 s, 40 forks, no fault and no attacker.
One run each, at the same time on one machine.

| | the old clients | clients with heads of every age |
|---|---|---|
| hand-ins acknowledged | 26,980 of 26,980 | 3,534 of 26,911 |
| within 2 s | all | 12.8% |
| forks at every auditor | 40, the worst in 1.4 s | 19 |
| forks at no auditor when the run ended | 0 | 21: all that were over 100 s old |
| followed heads at no auditor after 60 s | 0 | 410 of 2,037 |
| verdict | pass | promises 1 and 2 violated |

## What the new clients cost

A head is signed on demand, from the log's schedule, so nothing is stored. One core makes an old head in 29 µs and
serves an old tile in 57 µs, without the socket (`go test ./internal/rig/load -bench Old`, on a busy machine).
At 20,000 heads and 15,000 tiles a second that is about 1.5 cores over all drivers. Heads are signed by the driver whose client
holds them. A log stays on one driver, since a directory gives it one URL; by this arithmetic the busiest needs under a core and
some 60 MB/s. Redirects would spread that, but would add a round trip to every question and so change what is measured.

An answer with pollen is about 10 KB. The usual one is only skimmed for its statuses, proofs and ticket; a fuzz test holds
the skim to what decoding finds. Retries no longer go through the client package, which is costlier and asked for no pollen.

## Sampling

Fifteen minutes at 11,000 hand-ins a second bring millions of distinct heads, at about 250 bytes each in a record. The options:

| Option | Why not |
|---|---|
| keep all | over a gigabyte, and millions of look-ups, which are a load of their own |
| sample hand-ins | a popular head is then recorded at some of its relays only, and the observer cannot tell which heads on a feed matter |
| sample heads by checksum | chosen: every driver and observer agrees without talking |

A sample of 10,000 misses a loss of one head in 1,000 with a chance below 1 in 20,000, but a loss of a handful goes unseen.
So forks, tags and private heads, which scenarios aim at faults, are never sampled, and neither is evidence.

"Every auditor lists every acknowledged head" cannot hold now that old heads stay at three homes. In its place, each followed head
must be found through auditors drawn at random, during the run and at its end, and `lost-homes.toml` takes
away four of seven auditors and the log before it asks for rivals to be proven.
