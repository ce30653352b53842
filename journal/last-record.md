# The last record against every promise

An independent test of the core lists 328 promises from the brief and the docs. It runs real nodes under load, with faults, editions and a lying relay, probes single rows, and checks its own record.

| Commit | Held | Broke | Not judged |
|---|---|---|---|
| a584703, with fewer probes | 170 | 25 | 133 |
| 87492d98 | 230 | 13 | 85 |
| 0360538c | 240 | 3 | 85 |
| 748fac54, with more probes | 244 | 13 | 71 |

The last 13 broke by F8 (SHA-1), K28 and K30, and by three new bugs: K950, K951 and K952. The record was not taken again after their fixes. Other open bugs break promises too, and these probes do not reach them. Many rows are judged by one of their clauses.
The tester raised one probe's bound on a relay's store from 8 to 24 MiB after it read 13, since the metric now includes the write-ahead log. Another probe allows 140 s for "about 90", and read 87.

**The scripts of a584703's bugs.** 75 of 78 pass. Those of F8, K28 and K30 show their bugs. 73 ran at 93691e2a, six at a time on three cores, and the rest and the second runs at 10fad0d1.
Two needed a second run. K258's harness could not run, and K244's reported an acknowledged head at no auditor on the full cores. An independent test saw that too on full cores, and not on quiet ones. Nobody showed whether that head was late or lost.

**Two cores.** In a fresh clone, the simulations outlasted the ten minutes that `go test` allows a package by default. The README's command now sets `-timeout`.
