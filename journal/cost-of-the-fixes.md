# What the fixes cost together

731bd34 is the redesign before the fixes in the [list of bugs](README.md), and f14c0f3 has most of them. They ran in turn, three times each, on a 32-core AMD EPYC VM that ran nothing else.
The commands are those of [Performance](../docs/performance.md).

| | 731bd34 | f14c0f3 |
|---|---|---|
| `new`, heads a second on one core | 8,421, 9,495, 8,813 | 10,470, 10,138, 8,890 |
| `auditor`, heads a second | 7,788, 7,034, 7,773 | 7,185, 7,496, 7,980 |
| `auditor`, MiB of memory at the end | 240, 235, 227 | 270, 268, 252 |
| `target`, heads a second | 5,720, 5,231, 5,286 | 5,433, 5,099, 4,818 |
| `target`, p99 in ms | 476, 487, 518 | 749, 871, 671 |
| `target`, answered `retry` | 12%, 19%, 18% | 16%, 21%, 26% |
| `honest-logs`, p99 of hand-ins in ms | 453, 93, 101 | 94, 197, 196 |
| `honest-logs`, CPU of the median auditor | 60%, 52%, 55% | 54%, 56%, 59% |

Two differences lie outside the spread of the runs. A saturated relay answers about half again as slowly at p99, and a busy auditor takes about 30 MiB more. We did not trace either to one fix.
The saturated relay also took 3 to 9% fewer heads in each pair.

## From f14c0f3 to e42b60d

The same method, with the sixty-relay scenarios `honest-logs` and `random-faults`. In f14c0f3's first `honest-logs` the host held the machine back, and that run failed with heads not out in time. All others passed.

| | f14c0f3 | e42b60d |
|---|---|---|
| `honest-logs`, p99 of hand-ins in ms | 2,376, 103, 381 | 103, 174, 99 |
| `honest-logs`, CPU of the median auditor | 48%, 58%, 60% | 71%, 69%, 71% |
| `honest-logs`, its MiB of memory | 347, 219, 230 | 356, 328, 342 |
| `honest-logs`, its traffic in MiB/s | 15, 44, 44 | 67, 57, 68 |
| `random-faults`, worst fork in s | 10.8, 8.8, 9.6 | 10.8, 10.0, 9.2 |
| `random-faults`, CPU of the median auditor | 57%, 47%, 49% | 67%, 68%, 65% |

In these first minutes of a network, an auditor takes a fifth to two fifths more CPU, about 110 MiB more memory and half again as much traffic. One profile points to the background copying of tile ends, which came with the quicker refill of hashes. Relays are unchanged.

## From e42b60d to 0bd5d68

The same method. All six runs of `random-faults` passed. The host held the machine back in each commit's third run, and more in 0bd5d68's.

| | e42b60d | 0bd5d68 |
|---|---|---|
| `new`, heads a second on one core | 9,177, 8,553, 7,782 | 7,936, 8,065, 9,574 |
| `target`, heads a second | 5,364, 5,332, 5,521 | 5,592, 5,371, 5,242 |
| `target`, p99 in ms | 694, 760, 772 | 633, 817, 587 |
| `random-faults`, worst fork in s | 9.4, 4.3, 10.1 | 9.9, 9.8, 23.4 |
| `random-faults`, CPU of the median auditor | 69%, 66%, 65% | 66%, 66%, 61% |
| `random-faults`, its MiB of memory | 337, 355, 332 | 366, 384, 367 |

An auditor takes about 30 MiB more. The other ranges overlap.
