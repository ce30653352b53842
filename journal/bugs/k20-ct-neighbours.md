# K20: a CT hand-in earned itself a 429 before its fork was read

**Found by** an independent test of the clients, `clients/ct-neighbours`.

**Cause.** A head without `log_id` is tried under each CT key, and each miss counted as a bad head. 72 honest heads of an unlisted log, against 40 keys, passed the burst of 2,048.

**Fix.** A head counts once, as documented. What protects others from the work is the queue, where each CT head in JSON is now a turn by itself.

**A flooder's neighbours** behind a proxy are judged by their own address, so only those that share the flooder's address and connection get 429. Nothing tells
those apart from it. Their hand-ins of up to 16 heads are still read later and mixed (`TestForkFromAFloodersAddressIsReadLater`).

**Cost.** An address can cause more signature checks before it gets 429, though no more than valid heads allow it. In an overload a CT hand-in takes more turns. Unmeasured.

**Tests.** `TestHeadsOfAnUnlistedLogDoNotHideTheLast` (internal/relay/intake).
