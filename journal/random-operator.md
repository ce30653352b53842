# The random operator

`TestARandomOperatorLosesNothing` (sim) takes six steps that the docs allow, each at the moment when all nodes say ready, and may then destroy two nodes or a zone.
Each fork is the rival of an acknowledged head of its size. At the end the log is dark, so a fork is proven only if both sides were kept.

```sh
TREEPOLLEN_LONG=1 go test ./internal/rig/sim -run RandomOperator -timeout 1h -operator-seeds 100
```

**What failed.** The first version passed all of 24 seeds at a584703, so it showed nothing. Its changes were small, its faults fell anywhere, and its log stood still.

| Added | Seeds that fail at a584703 |
|---|---|
| Whole roles leave, and whole zones join. Faults aim at the relay with the newest heads. The log grows, and withholds. | 3 of 30 |
| A disk is lost, or the leavers are cut off, in the midst of a change. | 12 of 40 |

Those failures were not each traced to their bug. Before K511 was fixed, one seed showed that loss too.

**What it leaves out.** Liars, networks with under three auditors, a stale log, a dropped or stolen log key, and a second signature on honest heads, by which K600 came.
A run is shorter than the two hours for which feeds keep their blocks, and those can hide a loss.
