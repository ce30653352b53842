# K561: `logs import` still joined two Rekors, and every auditor reported a false fork

**Fixed. Found by** an independent test of the clients, on real processes.

**How it showed.** Three ways. An early Rekor, whose origin names no tree, got the key of its predecessor at the same address. Of two early shards with one key and an address each, the first was kept. And `--update` gave a Rekor v2 a second key if its origin was not its `baseUrl`.

**Cause.** The guards of K260, K364 and K390 went by the API, by one answer, and by the listed origin.

**Fix.** Further keys count only for an origin that names its tree. Early shards with one origin and key are all left out. The guard on updates follows the origin that the log names.

**Cost.** Such shards cannot be followed. Two that stand in different lists are still taken for one.

**Tests.** `TestAnEarlyRekorGetsNoKeyOfItsPredecessor`, `TestShardsOfOneOriginAtTwoAddressesAreNotOneLog` (cli), `TestNoUpdateJoinsTwoRekorsThatNameThemselves` (loglist).
