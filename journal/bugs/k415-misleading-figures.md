# K415: two figures mislead

**Open. Found by** a test of a584703 on real processes.

**How it showed.** `treepollen_store_bytes` said 2,978 for a store of 235 KB. After `heads_per_hour` was raised, the status said "542 of 7200, over budget".

**Cause.** `Disk.Size` takes Pebble's figure, which misses the write-ahead log in use. A report stands for an hour, and is shown beside the present budget.

**A fix to try.** Add the log's size. Let a report name the budget that was passed.

**Tests.** `TestASmallStoresSizeIsAboutThatOfItsFiles` (kv) and `TestALogIsNotShownAsOverABudgetThatHasBeenRaised` (sim) are expected to fail.
