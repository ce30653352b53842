# Four thousand idle logs

## Problem

The public witness network plans for 4,000 logs. With that many, auditors took two minutes to be ready, and a relay most of a core.

## Results

3 relays and 2 auditors as processes, all five on three cores, with no clients. CPU is a share of one core over 20 s, soon after the start, and memory is resident.
Each "before" is one run. Without URLs it had the new [pace](logs-under-load.md) and other runs beside it; with them it is 748c75c5, and the three cores were full.

| 4,000 logs | | Auditors are ready after | Relay | Auditor |
|---|---|---|---|---|
| with no `url` and no head | before | 123 s | 66 to 70%, 271 MiB | 13 to 14%, 400 MiB |
| | after | 2.7 to 3.7 s; a restart 3.0 to 3.8 s (two runs) | 2%, 106 to 113 MiB | 7 to 9%, 158 to 184 MiB |
| polled, of about 1,000 entries, all with pollen | before | 26 to 29 s | 45 to 49%, 340 MiB | 60 to 62%, 960 MiB |
| | after | 8.9 to 11.5 s; a restart 13.3 to 16.4 s (three runs) | 6 to 8%, 189 to 203 MiB | 15 to 21%, 429 to 458 MiB |

## Causes

| Cause | How it showed | Change |
|---|---|---|
| Before it is ready, an auditor asked another about each log, and a call costs 1/32 s of its share. | 4,000 / 32 = 125 s | `mirror.survey` says in four calls which logs have anything to copy. The later copying of gaps and old tiles uses it too. |
| Each key had a table of 40 KB. | 162 MB of a relay's 204 MB of heap. At its memory limit, 88% of its CPU went to the collector. | Only the 128 logs with the largest budgets get one. Making tables at first use would show by its time that a head had come. |
| A mirror had two goroutines at a relay and five at an auditor, and one woke at every poll. | Scanning stacks was a third of the collector's time. | A chore has a goroutine only while it has work. |
| All logs were polled at the same instant, every 2 s. | A third of an auditor's CPU went to new connections and their ends. | Among over 256, polls are spread, and idle logs share 256 logs' polls. |
| Loops over all logs hashed the tip's root anew, scanned for notices of withholding, and read a size from the store. | 1 to 2% of a core each | The tip's root is at hand, and the other two are remembered. |

The first three were measured together: with polled logs a relay took 5 to 6%, and an auditor 71 to 73% and 755 MiB. The fourth brought the auditor to 22 to 26% and 510 MiB, and the fifth to 18 to 21% and 450 MiB.

## Costs

- Among 4,000 polled logs, the first growth of an idle one is seen up to 32 s late, unless a client brings its head. That holds once after each start for every log. A log's own `poll` is kept to.
- A head of a log without a table takes the standard library's time, which is about twice as long.

## Open

An idle polled log with pollen still costs an auditor about 45 µs a second and 100 KB, and a relay 17 µs and 40 KB. A relay with 4,000 is near its default memory limit.
No part is over 2% of a core: the witness's sweep, the editor's desks, the polls, the status, and the relay's choice of pollen each go through all logs.
`mirror.follow` names every log in each call. A relay's new disk still asks once for each log's gaps, in the background.

## Tests

`many_test.go` in mirror and in quickverify. All four fail at 748c75c5.
