# K733: `verify` refused the evidence that `pollinate` had saved for a private Rekor

**Fixed. Found by** an independent test of the clients, on real processes.

**How it showed.** With `--logs trusted_root.json`, `verify` said that the evidence proves no fork. `judge` and `submit` refused the bundles.

**Cause.** A trusted root names no shard, and only `pollinate` looked for shards in its files.

**Fix.** `verify`, `judge`, `submit` and `locate` look there too.

**Cost.** Each file is read twice. Standard input cannot be, so a shard that only it names stays unknown, as a note says.

**Tests.** `TestEachCommandKnowsTheShardOfAPrivateRekorThatItsFilesName` (cli).
