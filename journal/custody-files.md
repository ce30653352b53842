# Custody: append-only files for parcels

## The problem

A parcel lives for seconds. At a busy relay the store's 4 MiB memory table fills sooner, so the store writes it two or three times.

## Options

`go test ./internal/relay/custody -run - -bench Shelf -benchtime 1000x -cpu 1` syncs parcels, and frees them 40 syncs later. One run, on a loaded AMD EPYC VM:

| Bytes a sync | Store: CPU, written | Files: CPU, written |
|---|---|---|
| 20 KB | 328 µs, 28 KB | 266 µs, 25 KB |
| 82 KB | 484 µs, 155 KB | 304 µs, 86 KB |
| 256 KB | 1,154 µs, 587 KB | 439 µs, 260 KB |

I first judged by CPU at 2,000 hand-ins a second, where files gain a few percent, and kept the store. That was the wrong measure: at 8,000 a second a whole network
passed its disk's 440 MB/s. These runs of [the network benchmark](custody-beat.md) were made in turn, on three cores:

| A hand-in | Store (919d54b) | **Files** |
|---|---|---|
| KB written at 11,000 a second | 14.8, 21.2, 19.2 | 10.0, 9.9, 13.4 |
| ms of CPU there | 0.235, 0.275, 0.279 | 0.220, 0.252, 0.242 |
| KB and ms at 2,000 | 10.8, 0.69 | 7.7, 0.64 |

## Choices

- A deletion names a record's place, and is kept as long as that file. Dropping only the oldest file would be simpler, but would copy a long backlog again and again.
- A spent file is overwritten, so a sync needs no commit of the file system's journal. A random salt keeps its old bytes from passing for records. This part was not measured apart.
- The files go through the store's file system, so the rig's power cuts, full disks and hung disks reach them. Simulations keep parcels in the memory store, behind the same four methods.

## Costs

The files can take twice the room of their parcels. Damage looks like the end of a file, so a start does not report it. Owners find what is missing, as on an old disk.

## Erased shares (K84)

A file stayed until half of it was freed, and so did the erased shares in it. There were two more such places: the end of a reused file that was
not wholly overwritten, and the store's tables after an upgrade.

| Option | Cost |
|---|---|
| Files of their own for shares | A second sync for each parcel, since each brings its share. Not built |
| Copy on every file that has an erased share | A draining backlog is written again and again. Not built |
| Overwrite at each erasure, with no sync | A dirty page for each parcel, though nearly all files go within a minute anyway. A torn record would lose the rest of its file. Not built |
| **Overwrite the freed records of a file that stays, at most every 40 s** | Two syncs for such a file, and one that it shares with parcels. None without a backlog |

One byte marks a record as blanked, and is synced before the zeros are written. Otherwise a power cut could leave a bad checksum in the middle of a file.
To skip every record with a bad checksum would be wrong: a torn copy would be skipped, and the deletion of its original obeyed.
After an upgrade, the store rewrites the tables that had parcels.

`go test ./internal/machine/kv -run SoonLeaves -v` looks at the raw files every 30 s for ten simulated minutes:

| Values that stay | Longest stay of a deleted one, before | After |
|---|---|---|
| None | 78 s | 78 s |
| 45% | 588 s, the whole run | 90 s |
| 80% | not run | 84 s |

By calculation the worst case is about two minutes: a file's age of 40 s, its wait as the spare, and that age again in its next use.

**Expected to fail,** for what is left of K84: `TestARelaysStolenKeyOpensNoParcelThatWasFreed` (custody).
