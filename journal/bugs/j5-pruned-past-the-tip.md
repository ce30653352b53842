# J5: a log that is pruned past the auditors' tip is followed no further

**Found by** reading, in an independent test of the auditors' reports, and then shown on real processes.

**How it shows.** The auditors are at size 1000. Before they poll again, the log grows to 5000 and prunes below 2048. Their tips stay at 1000, and newer heads stay unresolved. The log is not blamed, since it does not owe the tile. It is not silent either: `poll_error` says "the log has pruned those entries", which also raises `treepollen_log_poll_failing`.

**Cause.** The proof from size 1000 needs the hashes of entries 1000 to 1023, and only the pruned tile has them.

**Why it is open.** The tile above has the root of entries 768 to 1023, but nothing ties that to the first 232 of them. So the log's answers are the same whether it kept those entries or rewrote them. Moving the tip would cosign a tree that is not shown to extend the pledged one, and let any log with a `min_index` change branch. The log can end it by serving that tile once more.

**Test.** `TestALogThatIsPrunedPastTheTipIsFollowed` (mirror) is expected to fail.
