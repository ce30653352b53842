# A mirror's answers: no lock, no trace, no disk for a miss

**Problem.** A relay asks its mirrors 6,000 questions a second, and an auditor 1,500 beside 300 fetches. The
first full-size run showed 29,000 goroutines of one starved relay behind the mirror's lock, which was held
across a read of the store, and a tenth of the CPU spent on finding that old tiles are not there. Also, tiles
were cached when read, so a log could time whether a relay had been asked about a size.

**Roofline.** The work is SHA-256 of two hashes, 0.18 µs here. Medians of three runs of
`go test -run XXX -bench . -cpu 1 ./internal/shared/mirror`, on a busy EPYC, with runs up to twice apart:

| question | hashes | roofline, µs | measured, µs |
|---|---|---|---|
| relay, root in the newest tiles | 15 | 2.7 | 3.1 |
| relay, root in the last hour | 49 | 9 | 21 |
| relay, proof through a bridge, verified | 60 | 11 | 15 |
| relay, miss | 0 | | 0.26 |
| auditor, random size, nearly always a miss | 0 | | 0.65 |
| auditor, root in a stored tile that is not cached | 510 | 92 | 160 |
| auditor, fetch of two tiles, root and bridge | 540 | 97 | 440 |

The fetch is the furthest off. Its profile has the HTTP client, the store's write and the collector beside
the hashing. At 300 a second it takes 13% of a core, without TLS.

**Each change.**

- A snapshot for questions, replaced after each write. A test stops the disk under a reader and a writer, and
  wants other answers all the same.
- One bit in memory for each stored tile: a miss fell from 2.1 to 0.26 µs at a relay, and from 15 to 0.65 at an
  auditor. A bit for each size would also spare the reads of trimmed tiles, at 34 MB in a full window; instead
  the stored form is checked for the size before anything is hashed.
- A relay's memory follows its writes only. Keeping the whole hour would take 27 MB for one busy log. Keeping
  nothing costs 78 µs a question. Keeping the top four layers of each tile, 512 bytes, costs 21.

**Polls.** The tip used to move only together with all the tiles in between, so one missing tile stalled it.
Now it moves with the link alone. With every honest quirk at once, the log's rate then went to the polls, and
the holes behind the tip stayed; so small gaps count as keeping up, and do not queue with old heads.

A stall is stored as how long it has lasted, not when it began. Otherwise an auditor that stopped during a
moment's lag would report the log when it came back. Likewise a poll that took long dates nothing: with an
auditor stopped for an hour in mid-poll, a test dated that hour's heads to one interval.
