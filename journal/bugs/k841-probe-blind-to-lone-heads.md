# K841: the privacy probe's test was blind to leaks in hand-ins of one head

**Found by** planting leaks in the relay, to compare the test's two forms.

**How it showed.** A relay that gave a lone head its remembered receipt passed the test.

**Cause.** The test had compared one pair of heads, and [failed by chance](../eased-tests.md#changed-since-because-they-failed-by-chance). Its new form handed in 24 heads at once, and never one alone.

**Fix.** It now hands the 24 pairs in both ways: at once, and one by one.

| Planted leak | Runs of 3 that the one pair failed | And the test today |
|---|---|---|
| A seen head gets its remembered receipt | 3 | 3 |
| The same, only in hand-ins of one head | 3 | 3 |
| A seen head gets `retry` | 3 | 3 |
| A seen head's entry in the mix has no ticket | 3 | 3 |
| A seen head's ticket says `held` | 3 | 3 |
| Receipts of unseen heads come 125 ms later | 0 | 3 |
| 200 ms later | 2 | 3 |
| 300 ms later | 3 | 3 |
| 300 ms later, only in hand-ins of one head | 3 | 3 |
| 300 ms or 1 s later, only for a hand-in's first head | 3 | 3 |
| Receipts of seen heads come 200 ms later | 0 | 3 |

With no leak, the mean difference was at most 41 ms in 240 comparisons, of 83 ms allowed.

**Cost.** The test takes about twice as long.

**Test.** `TestAProbeLearnsNothingFromAnswersOrTickets` (relay).
