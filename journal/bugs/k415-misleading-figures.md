# K415: two figures mislead

**Found by** a test of a584703 on real processes.

**How it showed.** `treepollen_store_bytes` said 2,978 for a store of 235 KB. After `heads_per_hour` was raised, the status said "542 of 7200, over budget".

**Cause.** `Disk.Size` takes Pebble's figure, which misses the write-ahead log in use. A report stands for an hour, and is shown beside the present budget.

**Fix.** The size includes what the write-ahead log has grown by. A report names its budget, and `rate_detail` gives it if the present one differs.

**Cost.** A relay reaches its `disk_budget` sooner by that much. A report still stands for its hour after the budget is raised.

**Tests.** `TestASmallStoresSizeIsAboutThatOfItsFiles` (kv), `TestALogIsNotShownAsOverABudgetThatHasBeenRaised` (sim).
