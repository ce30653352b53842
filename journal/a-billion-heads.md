# An auditor at 10^9 heads a month

**Problem.** At that rate each of 80 auditors is home to 18 million heads. Nobody had run one. By calculation its list of records took 430 MB, and it read them all at every start.

`scenarios/cost/billion.toml` now starts three auditors on such a store: 18 million records and 36 million marks in 12.7 GiB. Writing it took eight minutes on three cores.
All figures are from three cores of a busy AMD EPYC VM, at 300 hand-ins a second, with the store in the system's cache.

## What grew with the heads

| What | Now |
|---|---|
| 24 bytes of memory for each record | A listing on the disk, in the same write. That also deleted the planning of runs of reads. |
| A filter of 128 bytes for each bucket, which was useless when full | It grows with its bucket, up to 32 MiB for all. |
| A start, and each pass for folding, read every record | They read the listings, and only the records that are due. |
| A relay's comparison read all of an auditor's listings, to find the segments | Each bucket knows where its short keys lie. |
| After its own start or a peer's, an auditor read all marks of the window from the others | Its cursors are on the disk, with the giver's time. |
| Each page of marks read all marks of its hours, and so did an hour's first mark | Each hour has a summary on the disk. |
| A filter of the marks took two scans and 32 MiB | It is gone. Two look-ups in three find their mark anyway. |
| Old marks, and a shard that is let go, were deleted in one batch | They go a page at a time. |

Not built: sums on the disk without listings. A start would then read nothing, but a differing bucket would cost its 7,000 records at both ends, and after a minute away a third of the buckets differ.

## Runs

| | Ready after | An auditor's memory, MiB | Auditors' CPU for a hand-in, ms | All nodes' |
|---|---|---|---|---|
| Empty | 2.3, 1.6, 12.8 s | 295, 288, 308 | 1.44, 1.46, 1.39 | 3.41, 3.34, 3.22 |
| Full, with the marks' filter and no summaries, from 20 s after ready | 27 s | 703 | 6.2 | 8.5 |
| Full, from 45 s after ready | 18, 20, 19 s | 511, 502, 530 | 2.16, 2.26, 2.48 | 4.08, 4.15, 4.64 |
| Empty, from 110 s after ready | 12 s | 348 | 1.12 | 2.94 |
| Full, from 110 s after ready | 18 s | 604 | 1.42 | 3.16 |

Memory and the start meet their goals. **The goal of a fifth more CPU is missed at the auditors.** They take 27% more once the start's work is over, and all nodes together 7%, in one pair of runs.
Before that, auditors take 50 to 80% more. A fourth such run had 2.31 ms, with 16% of its profile in the start's pass over the listings, 16% in merges (8% when empty), and 5% in look-ups of marks.
The code from before these changes was not run on this store.

## Wrong guesses

- The records looked like the whole problem. The marks cost more at a start, and showed only once the fill had them.
- The first fill left merges undone and tables of 4 MB, so each auditor rewrote most of its store. It also lacked the note that spares a search for stranded records.
- "Folding leaves 0.8 to 1.2 KB" is true only of lone heads in a large tree. `TestFoldingFreesTheDiskAndLeavesTheProofs` has 1.3 KB before, and after it 36 bytes with ten heads to a size,
  114 with five entries between heads, and 579 with a million. Those are bytes of keys and values. On real processes, once, six in seven of 400,000 heads were past the window. The store shrank from 272 to 82 MiB within 50 s, under load.

## What the fill lacks, and what stands in the way

- It has no segments' headers, public heads or hashes. Its heads have 1.2 million sizes, and lie in all 256 shards, where a real home has ten.
- A run of minutes does not show the merges of a store that has been written at random for weeks. Pebble's separate files for values would cut those, but [it mishandles their loss](store-tuning.md#the-store).
- A start still reads 18 million listings. After an edition, an auditor still reads all marks from the others, in the background.
- The count of the last hour, and a report, take memory by a log's budget: some hundred bytes for each head that it allows.
