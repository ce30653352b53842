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

An erased share now leaves the raw files within about two minutes (calculated), or at a clean stop. In a file that is mostly backlog it stays, so K84 is still open.
