# K362: a private Rekor decided whether its victim's head was handed in

**Fixed. Found by** an independent test of the clients and connectors, on real processes.

**How it showed.** With `--logs trusted_root.json`, a held fork was set aside if the log was down or named another shard, and always with `--no-fetch`.

**Cause.** A trusted root has no tree IDs, so each run learned the origins from the log alone.

**Fix.** `pollinate` also takes the shards that its state and the given files name.

**Cost.** Those files are read twice; not measured. A pipe cannot be, so a head from one is still refused, with exit 1, while neither the log nor the state names its shard.

**Tests.** `TestARekorCannotDisownAHeadByKeepingItsShardBack` (cli).
