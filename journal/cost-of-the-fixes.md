# What the fixes since a584703 cost

Each bug's file says what its fix costs in availability, format and protocol. Only their sum was timed, and only without faults.

`scenarios/cost/cold.toml` has 60 relays and 12 auditors at 2,000 hand-ins a second. It ran on an idle machine with 32 cores, the two commits in turn. All six runs passed.

| | a584703 | adddd2e |
|---|---|---|
| CPU seconds of the whole run, with the rig | 761, 708, 702 | 752, 726, 741 |
| Median relay, % of a core | 5.8, 5.5, 5.1 | 5.6, 5.6, 5.5 |
| Median auditor, % of a core | 20.8, 19.7, 18.3 | 19.8, 19.9, 19.5 |
| Seconds from start to verdict | 77, 78, 82 | 82, 83, 83 |

The CPU is within a584703's own range. A run takes about 5 s longer, and the cause was not sought.

`two-cores/flood-replay` failed once in CI while other work shared its cores, with a worst fork of 43 s for 10. On five cores of its own, the worst fork took 2.0 to 2.5 s in six runs, and 2.1 to 2.5 s in four of a584703.
On two cores both miss the limit: 92 s, against a584703's 59 s, in one run each. That pair does not rule out that the fixes are slower when cores are full.

At e2d530c the same scenario took 3.31 ms of CPU for a hand-in (3.20 to 3.40), against a584703's 3.11 (3.08 to 3.47), in three alternating runs.

With most fixes, again in three alternating runs that all passed:

| | a584703 | 47b3d0d2 |
|---|---|---|
| CPU for a hand-in, ms | 3.44, 3.24, 3.22 | 3.92, 3.78, 3.95 |
| of that at relays | 2.15, 2.04, 2.04 | 2.66, 2.57, 2.70 |
| Frames for a hand-in | 6.9, 7.0, 7.0 | 11.8, 11.8, 12.1 |
| Median acknowledgement, ms | 114, 113, 113 | 114, 114, 114 |
| Worst fork, s | 1.3, 1.5, 1.7 | 1.6, 1.6, 1.6 |

That was 21% more CPU, nearly all at relays. The frames were the recount before `durable` (K170), which hand-ins [now share](bugs/k960-a-recount-for-each-hand-in.md):

| | a584703 | ed5da81e |
|---|---|---|
| CPU for a hand-in, ms | 3.64, 2.94, 3.14 | 3.65, 3.61, 3.92 |
| Frames for a hand-in | 7.0, 7.0, 6.9 | 9.4, 9.8, 10.0 |
| Median acknowledgement, ms | 116, 112, 113 | 118, 117, 119 |
| Worst fork, s | 1.7, 1.7, 1.5 | 1.8, 1.8, 1.5 |

So a hand-in costs about 16% more CPU than in a584703, by the medians. The ranges nearly touch, and the other fixes were not timed one by one.

Not measured: a network with a history, where almanac heads are now sealed, and an edition at size, after which all relays now seal their backlogs again.
