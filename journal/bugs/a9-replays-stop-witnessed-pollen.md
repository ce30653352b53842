# A9: replays stopped the pollen of a witnessed log for an hour

**Found by** an independent test of the witness, with real processes.

**How it showed.** The auditors restarted in turn. One client then handed in the old heads of an honest log without a url, oldest first. The log's new heads were cosigned, but its pollen stood still.

**Cause.** Such a log's heads have no dates, so each head that was the largest of the last hour counted as current, and took one of its `heads_per_hour` places at the relays. That list is empty after a start. Once it was full, new heads went to auditors alone. One head far ahead of the log shut them out too.

**Fix.** A head below the mirror's tip is not current. The tip itself is not held back by larger heads, which nothing has proven (`isForRelays` in `judge/rate.go`).

**Cost.** Relays can get up to twice a log's budget in an hour, if it signs heads far ahead of those that it proves. A head that arrives after the tip has passed it stays with its homes.

**Test.** `TestNeitherReplaysNorAHeadFarAheadStopThePollenOfAWitnessedLog` (sim).
