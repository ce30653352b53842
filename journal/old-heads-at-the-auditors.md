# What an old head costs its auditors

**Problem.** In `cost/cold.toml` the auditors took 2.6 ms of CPU for each hand-in. The goals were 0.5 ms and 10 KB of disk writes.
Signatures were 8% of their profile. Pebble's `Get` was 14%, and `RootAt` 10%: a head was judged up to five times, each time from 8 KB tiles
that were read and hashed again. A known head was sent whole to two more homes, and read from disk at all three.

**Result.** 1.25 ms at full size, and about 21 KB in a small network that wrote 80. Both goals are missed.

## Options for the tiles

| Option | Auditors' writes in one run | Requests a hand-in |
|---|---|---|
| Whole tiles in Pebble (94fe855) | 799, 796, 795 MB | 2.7 |
| Whole tiles in a ring file, and the path in the head's record (f6ebc74) | 372, 370, 370 MB | 2.6 |
| That, but level 0 in memory until it is fetched a second time (bbf441b; chosen) | 215 MB, one run | 2.65 |
| Only paths in Pebble | not built: each path rewrites a growing tile of level 1 | |

These runs had 5 relays, 3 auditors and about 10,000 hand-ins at 300 a second, on three cores of a busy machine.
The first two ran in turn. Auditors took 2.85, 2.41 and 2.33 ms against 1.53, 1.37 and 1.51, which includes gains in the transport.

The second and third homes always had only the record, and put its path into the mirror when they fold it. Now the first does the same, so no stored form changed.

**What it costs.** A log can be asked twice for a tile, and again after a restart. A model of the standard traffic at 2,000 a second, with 12 auditors, gives 2% more requests
of level 0 in the first minute, 9% in ten, and 18% in an hour. A fork that merely shares a tile with a known head needs the log again once the tile has left the spool.
In return any of the three homes refutes a rival of a kept size at once. Memory grows by up to about 130 MB (calculated). Folding now writes a path at three homes, not two; that is unmeasured.

## Each change

Shares are of all auditors' CPU in the profile before the change.

| Change | Removed |
|---|---|
| Tiles leave Pebble, and are spooled with their top 31 nodes | about 17%: reading, hashing again, encoding and compacting |
| `Examine` judges once, and its bridge travels with the head | 5% |
| A repeat goes to the other homes as a digest of 16 bytes, which they know from memory | 5%, and 2.6 KB between peers |
| A Bloom filter for each bucket of the store | 5%: misses in Pebble, and look-ups at auditors that have nothing |
| A cache of bridges, and no record encoded for a repeat | a known head from 38 µs to between 5.5 and 9.4 |
| An inquiry does not judge again before it asks | 2.7% |
| A pull verifies no record that has come meanwhile | about 1% of a drain, within the noise |

`go test ./internal/auditor/judge -run - -bench Homes -benchtime 30000x -cpu 1,8` runs all three homes in one process, without the road, TLS or HTTP.
These are single runs at e1ab3f4 on a busy machine; the last row had a million heads.

| Heads a second, three homes together | One core | Eight |
|---|---|---|
| new, 25 to a tile | 4,700 | 32,000 |
| new, each with a tile of its own | 2,900 | 17,000 |
| known, among 10,000 recent ones | 128,000 | 743,000 |

So a core keeps about 14,000 new copies a second, against a goal of 20,000. The signature check is over a third of that time.

## What failed

- **The first spool found a tile by its root alone** (0685083). That is sound, but the simulated logs repeat every 1,021 tiles, so it saved requests that no real log would.
  The benchmark showed 5 µs for hashing a tile, which cannot be. Figures from that commit are too good.
- **A parser of records without the CBOR library** (28a837c) took 31 ns against 335. That is 1% of a drain, and not worth a second parser.
- **Sending tiles to Pebble when the file is full** left one level in each place, and the log was blamed for hashes that did not fit. They now stay in memory.
- **Wrong guess:** that known heads were nearly all the work. In a cold network's first minute each hand-in brings over one new head, and about two requests.

## What is left

| Share at full size | |
|---|---|
| 30% | tiles: 13% HTTP, 7% their 255 hashes each, and the path through them |
| 20% | frames and their encoding |
| 15% | signatures: at the entry and at each home |
| 7% | the checker's look-ups and status calls |

Requests, tile hashes and signatures alone take 0.4 ms. To go lower, auditors must ask for less: all of them fetch the same tiles of level 1, and those repeats were 16% of the requests for tiles with 12 auditors.
Homes by 65,536 sizes would end that, but would move every stored record. Records are most of the remaining writes. They have about 30 hashes each, and Pebble writes them at least twice.

Crumbs, the ends of tiles and their copying stay: once a head is folded they are all that is left of it. They are now paths, so an auditor that adds a log has almost none to copy.
