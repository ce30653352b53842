# A log of 10^9 entries that stores nothing

## The problem

Tests need logs of up to 10^9 entries with real RFC 6962 hashes. A rig spread over many machines needs
each of them to sign the same head for the same moment, months back too, without a shared tree. And
storage figures for mirrors mean nothing if the simulated hashes compress, because real ones do not.

## The options

Distinct entries cost two hashes each, in every process, so that was never built. If the entries repeat,
the hash of a subtree depends only on its height and on where in the period it starts, and a table holds
them all. The period trades the cost of the first head against how well the leaves compress.

Measured by changing `periodTiles`, on a shared 32-core AMD EPYC. The last three columns are the size of
2^20 leaf hashes after zstd, as a share of the original, for three block sizes.

| period, in tiles | first head at 10^9 | 64 KiB | 1 MiB | 32 MiB |
|---|---|---|---|---|
| 1 | 0.2 ms | 0.125 | 0.008 | 0.000 |
| 61 | 7 ms | 1.000 | 0.477 | 0.015 |
| 1,021 | 101 ms | 1.000 | 1.000 | 0.491 |
| 4,093 | 418 ms | 1.000 | 1.000 | 1.000 |

## The choice

1,021 tiles. It was a guess, and the table was measured afterwards. Stores compress blocks far below
1 MiB, so 61 would have done for them; 1,021 leaves a margin for whole messages and costs 14 logs
about 1.4 s in each process. Small logs pay nothing, since the table fills on demand. After the first
head, one at a new size costs 55 µs with its signature.

A fork is one unique entry followed by the same cycle at another phase. It needs no table of its own, so
thousands cost a few dozen bytes each.

## What remains untrue to life

A store that removes duplicates by content would see each leaf tile again after 1,021 tiles, and look
better than it is. Tiles above level 0 repeat after 1,021 hashes; they are 0.4% of the data.
