# K217: the docs disagreed with the list of bugs

**Found by** reading.

**Cause.** Fixes changed the page of their own part, and left the same limit standing on another.

| The docs said | Fix |
|---|---|
| docs/road.md: custody reads all heads into memory at a start | Removed. `TestALongBacklogIsNeverInMemoryAtOnce` (custody) shows that it does not. |
| docs/road.md: a slow relay keeps its backlog | It names only what is left of [U3](u3-slow-uplink.md). |
| README: K89's busiest relay "falls ever further behind" | That text had already gone. [K89](k89-shortage.md) has the runs, in which backlogs level off. |
| README: K70 has a test that is expected to fail | That had gone too. The list says which part of K70 has no test. |

[The other contradictions](../contradictions.md) have their own page. No test compares two texts.
