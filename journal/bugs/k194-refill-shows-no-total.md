# K194: a refill did not show how much was to come

**Found by** [a refill of five million heads](../zones-at-size.md).

**How it showed.** `done` stayed 0 until the last seconds, and nothing gave the number of heads to come.

**Cause.** A shard is done once all its peers have been heard, which for most is at the end. Peers' summaries had no count.

**Fix.** A summary has the shard's number of records, and `refill.left` is what the shards that are not ready still lack by that. `done` keeps its meaning, so it still rises late.

**Cost.** A few bytes in each summary. A lying relay can inflate the figure, on which nothing depends. A relay with little room fetches fewer than it says.

**Tests.** `TestARefillKnowsHowManyRecordsAreLeft` (replica). The large refill was not run again.
