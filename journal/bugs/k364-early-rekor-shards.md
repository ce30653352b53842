# K364: an early Rekor's shards were reported as a fork

**Fixed. Found by** an independent test of the clients and connectors, on real processes.

**How it showed.** One plain `pollinate` exited 3, and every auditor reported an honest log.

**Cause.** Early Rekor signs all shards as `Rekor`. `pollinate` took the closed shard's head too, and import joined the shards.

**Fix.** If the origin has no tree ID, `pollinate` takes only the active shard, as auditors do. Import does not take such an origin if two shards sign it.

**Cost.** With an entry written by hand, a file with a closed shard's head still proves a fork: the key did sign two trees under one origin. The docs say not to list such a log.

**Tests.** `TestShardsOfOneOriginAreNotOneLog` (cli).
