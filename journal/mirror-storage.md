# A mirror is one pruned Merkle tree

**Problem.** A node gets hashes in three ways: dense tiles from a log, single proofs from auditors, and what
is left of tiles once a relay has trimmed them. It must prove any kept size against every later tip. A relay
has about 400 MB for 1.7 million such sizes, and an auditor 40 bytes for each log entry.

**Options.** I built only the last. The others are arithmetic.

| layout | cost |
|---|---|
| a relay keeps all tiles for the window | 4.5 GB for one log at 115 entries a second |
| one proof or compact range for each kept size | about 15 hashes (480 bytes) at 10^9 entries for the root alone, and proofs still have to be composed |
| one key for each subtree hash | 2 hashes and 2 keys for each entry, far over 40 bytes |
| tiles that hold only their smallest known subtrees | below |

A proof is a tree with one path opened, and a tile is a tree with all paths opened. So one record type holds
both, merging is a union, and trimming closes paths. Proofs compose without any code for it. The one thing that
does not fit is the ragged right end of a tree that came by proof: it is a single hash beside the tip.

Measured with `TREEPOLLEN_LONG=1 go test -v -run 'CostOf|Under40' ./internal/shared/mirror`, as keys plus values:

| entries between kept sizes | 1 | 10 | 115 | 345 | 3,450 |
|---|---|---|---|---|---|
| bytes for each size, on a relay | 35 | 114 | 255 | 341 | 464 |

The aim was 300 bytes. It holds for the log that signs every second, which has 1.2 million of the sizes (308 MB).
It does not hold for a busy log that signs rarely. Nearly all of the cost is hashes that the proofs need. My first
version gave each kept size a key of its own, and cost 302 bytes at a distance of 120, so a tile's pins now share a record.

An auditor takes 32.3 bytes an entry for a busy log, and 37.6 for one that gains an entry an hour. I had planned to
thin the record of when sizes were seen. As varint differences a mark takes 3 to 5 bytes, and there is at most one for
each entry, so no thinning was needed.

**Checking on every read.** A tile from disk is hashed up to its slot in the tile above. A root from a cached tile
takes 3.4 µs, and one from a tile that has to be read 118 µs. In return the same few lines handle a damaged
disk, tiles left by an earlier branch, and tiles from a lying auditor.

**Writes.** Both variants differ by one constant (`edgePage`, `maxLinger`), so neither has a commit.
Bytes that the process wrote for each poll, over 256 polls on Pebble:

| new entries | whole unfinished tile | only changed pages of 512 bytes |
|---|---|---|
| 2 | 4,629 | 1,054 |
| 20 | 5,662 | 2,194 |
| 230 | 22,879 | 12,636 |

Ten polls of 14 growing logs took 118 syncs when each tip synced at once, and 10 when tips wait 100 ms for each other.
For 480 nodes on one disk that is 2,800 syncs a second against 240. A new tip shows 100 ms later.

**Wrong guess.** A test of flat storage failed by 5%, and I suspected a leak. Over 20 windows the size stayed between
349 and 375 KB with no trend. The test took its samples at the very instant of a trim.
