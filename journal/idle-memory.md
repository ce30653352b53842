# The memory of an old idle node

## The problem

An idle node should stay under 64 MiB. Runs of two minutes showed about 50. In a network of 8 relays and 3 auditors with the 14
standard logs, built without cgo, a relay had 76 MiB after 12 minutes. After 42 minutes all eleven nodes had peaked between 72 and 76.

We suspected Pebble's block cache, but that was still nearly empty. A heap profile had 12 MiB of memtables and 5 MiB of the mirrors'
tiles among 26 MiB. Memtables start small and double up to their limit, and Pebble keeps a spare. Without cgo they are on Go's heap,
where the collector allows as much again for garbage. A full cache would have added twice 16 MiB. Another 24 MiB are pages of the binary.

## Options

| Option | Outcome |
|---|---|
| Unmap the binary's pages after the start | Not built. The figure would fall, and the machine would have no more memory. |
| A small cache for good | Not built. A relay that is fed old heads needs the index of 650 MiB of files. |
| A low memory limit | Not built. A node whose live heap passed it would do little but collect. |
| **Memtables of 2 MiB for 4** | Kept. See below for the cost. |
| A heap of 24 MiB while idle (b96fdf3) | 56 MiB. With cgo, whose memtables come on top, 64.5. |
| **8 MiB of garbage while idle** (1582d0c) | After 40 minutes the nodes had peaked between 51 and 56 MiB, and with cgo between 57 and 60. |

A node judges its load by how fast it allocates, after each collection. It allows five seconds of garbage, at least 8 MiB, and gives
the cache one second's worth, from 2 to 16 MiB. So an idle node collects about 3.5 times a minute for 2.2, and a busy one less often than before.

The first version let a busy node have 64 MiB of garbage. A start looks busy, and the room then took two minutes to fill: idle nodes
peaked at 93 to 99 MiB. The room is now at most twice the live heap.

## A full store

We started three relays and an auditor on copies of `foldbench`'s store, 640 MiB with 1.6 million heads. At first they compare all
their keys, and peak at 140 MiB. Once idle they had 57 to 60 MiB. Before ffd5904 one stayed at 63.7, where 1.9 MiB of cached blocks lay
scattered over 7.5 MiB of pages. So a cache that shrinks a lot is now emptied.

## Work that looked like load

Two things still passed 64 MiB there: the pass that folds heads, with 121 MiB for two minutes, and spells of 68 MiB. `foldbench`'s `TestIdle` now runs
the real program on the full store, and its trace of collections showed one cause for both. Nothing held that memory: the live heap is 13 MiB.
The node took its own work for load, and gave itself room and cache.

- The pass allocated about 500 MiB in 5 s.
- The spells began with two collections 20 ms apart, probably in a flush of the store. Those 7 MiB counted as 350 MiB a second.
- An idle node then needs minutes to fill the room, and only a collection takes it back.

| Option | Outcome |
|---|---|
| Judge load over minutes | Not built. A relay under sudden load would have its small cache and room for as long. |
| Skip the part of the feed that is too young | Not built. Times are not in order after a catch-up, and links expire all over it. The heads' own garbage would remain. |
| **The rate is a mean over 10 s** | Kept. A second at 100 MiB/s still earns the full room. |
| **The pass rests**: 0.25 s a page of 256 and 20 ms a head | At most 60 MiB, but up to 2.4% of a core in a minute, on a busy machine. |
| **0.5 s and 50 ms** | Kept. The pass takes about 75 minutes of its six hours. |
| **A node with extra room collects after 10 s without a collection** | Kept. After a start, memory is back within the first minute, not the third. |

The runs had 1.6 million heads, 28,600 of them due, and a build that begins the pass after 150 s in place of 10 minutes.

| | Peak of the pass, MiB | Later spell, MiB | Worst minute's CPU |
|---|---|---|---|
| before, three runs | 122, 118, 116 | 76, 76, 71 | 6.8%, 5.4%, 5.4% |
| after, four runs of 30 to 33 minutes | 59, 58, 58, 61 | none | 1.8%, 1.8%, 1.9%, 1.9% |

Those four saw about all the heads folded, but not the end of the pass. Three of them lacked the last option, so their figures begin with the fourth minute.
The run with the shorter rests lasted for a whole pass.

A start still takes about 120 MiB for some seconds, while the store reads all its keys, and so does a fold for the disk budget, which does not rest.
Links lie at the feed's end, so a node that is restarted every hour keeps them until it runs longer or passes its budget.

## What the smaller memtables cost

A relay that fetched 1.6 million heads took 333 s either way, since the feed's rate bounds it. With 2 MiB it used 12% more CPU and wrote 32%
more (one run each, side by side, the serving peer included). The best rate of new heads differed by less than the noise of a shared machine.

## Pebble's scheduler

The store still uses the compaction scheduler that Pebble exports for tests. The usual one differs only by a ticker, which costs an
idle node 9% of its CPU. One of our own would repeat its locking, and a release that drops the function will fail to compile.
