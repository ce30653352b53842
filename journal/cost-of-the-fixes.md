# What the fixes cost together

731bd34 is the redesign before the fixes in the [list of bugs](README.md), and f14c0f3 has most of them. They ran in turn, three times each, on a 32-core AMD EPYC VM that ran nothing else.
The commands are those of [Performance](../docs/performance.md). Later fixes are not measured.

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
