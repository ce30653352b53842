# Feeds of signed, numbered blocks

## The problem

Any of 480 nodes could publish, so each had its own order of entries, and two nodes could compare only by listing keys. That took
a sweep with a cursor for every peer, [sketches](visit-sketches.md) to shorten it, a tour that never stopped, and lanes and
hearsay against what relays published. Now only auditors publish, and all of that is deleted.

## Options

Only those in bold were built.

| Question | Options | Why |
|---|---|---|
| What a vector holds | one number a stream; **spans of numbers** | With one number, a block that is lost or withheld stops its stream, and skipping it on a relay's word lets a liar hide blocks. |
| A relay's steady poll | a cursor in the auditor's order; the whole vector; **the vector's changes** | A cursor needs a second protocol for when it is lost. The whole vector is about 3 KB with 80 auditors; a poll with changes is under 150 bytes. |
| Forgetting a run | after two hours; **once a later run has lost blocks too** | By time alone, a node that was away for the whole run sees no gap. |
| Who signs | a name; **a key** | Blocks under a former key would look forged. |
| When relays carry Unresolved | whenever an auditor is missing; **when two signed reports show a split** | One dead auditor and one dark log would send 7,000 heads a second to 400 relays. |
| The way up | least distance; **a route, drawn again and again** | A liar always claims the least distance. |
| Evidence stored just before a crash | publish again at start; **a digest** | The digest also carries evidence whose blocks are gone, and that of upgraded relays. |

A stale peer's "I am ready" was the false all-clear of the old rule. Being ready in this run is not enough either, since the peer
may have been cut off since. So it must be level with a majority now, or disks are counted.

## Idle cost

400 relays and 80 auditors over TLS on one busy 32-core machine. One relay and one auditor each had a process, `GOMAXPROCS=1` and Pebble.
Only the feed ran, with a sink that stores without verifying heads. Each figure is one run of 25 s, in percent of a core.

| | Relay, silent | Relay, 5 blocks/s | Auditor, silent | Auditor, 5 blocks/s |
|---|---|---|---|---|
| first version | 0.23 | 1.28 | 3.03 | 4.08 |
| polls end together on the clock; relays pause 1 s, not 250 ms | 0.20 | 0.89 | 1.06 | 1.75 |

The two changes were measured together, but the pause plays no part in a silent network, so the auditor's gain there is the clock's.
Its 63 calls a second stayed the same: the cost was waking for each. An auditor is still over 1%.

A first run put all other nodes in one process, which hit its limit of open files, it seems. Auditors reported each other missing, and
everyone toured: the silent relay then took 0.95%.

## Polls among many auditors

`TestANodesLoadGrowsFarSlowerThanTheNetwork` allows a node twice its load at 10 auditors. Counted by method, the only calls of an
auditor that grew were its polls of the others: two lanes, every 5 s, made and served.

| Calls a second at an auditor, among | 10 | 80 | 180 |
|---|---|---|---|
| both lanes always polled | 50 | 105 | |
| Unresolved polls held for 60 s | | 120 | |
| **Unresolved polled only until 30 s after a block; Main's reply tells of the next** | 47 | 76 | 116 |
| **and beyond 80 auditors, polls of Main take turns** | 48 | 75 | 71 |

The long hold failed because the simulated network ends any call after 10 s. Resting the Unresolved poll costs the first block after
a silence one more round trip. It was not enough at 180 auditors, with 2.5 times the calls and 2.2 times the bytes: each other auditor
still cost 0.4 calls a second.

Authors could push their blocks, but polls are also how a partition is noticed and how an auditor knows that it is level, so both would
need another source. Instead a poll that brought nothing rests for one hold, or two beyond 160 auditors, and an author with news
wakes the others. Up to 80 auditors nothing rests and nobody is woken, so forks spread as before. Beyond that, the price is:

| | Always polled | Taking turns |
|---|---|---|
| a block reaches an auditor, 80 ms apart (`TestNoBlockWaitsForARestingPoll`) | 40 ms | up to 120 ms |
| the same, if the author cannot call it (`TestALostWakeCostsAtMostARest`) | 40 ms | up to 10 s |
| a dead auditor is noticed | | up to 10 s later |
| a busy author's extra calls to each auditor | none | one a second |

The load is not flat. A rest cannot be longer, because an auditor vouches for a starting one only if it heard a majority in the last
two holds. With two holds of rest it hears two thirds, so once a quarter are down, starting auditors must ask relays as well. Calls grow again
beyond 160 auditors, at a third of the old rate, and bytes at 180 are already 1.8 times those at 10 (30 KB/s against 17).

## Partitions

In simulation, 480 nodes 80 ms apart were split in halves joined only by two relays, with each link callable one way
(`TREEPOLLEN_LONG=1 go test -run TwoRelays ./internal/shared/feed`). Both lanes crossed both ways in 226 s, and a later entry in 3.7 s.

A relay three hops from an auditor, beside a liar that claims the shortest route, had an honest way up in 17 and 42 of 200 samples
in two runs. That is slow, but not for good. Drawing the shorter of two routes favoured the liar: 4 to 56 in 60 runs, median 22.
An even draw gives 8 to 75 in 100 runs, median 34, and stayed.

## Wrong guesses

We expected 1,300 lines and have 2,900, with the store and the settler. Following is small; partitions, readiness and snapshots are not.
