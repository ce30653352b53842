# K933: the heads of a Sigsum log with one key under two names could carry the name that policies lack

**Fixed in part. Found by** an independent test of the clients, on real processes. It came with the fix of K234, and was never released.

**How it showed.** A log's key is listed bare and under its host's name, and the host's key ID is the smaller. A victim and bystanders with a policy then exited 0 after a fork,
no true head was proven, and `verify --key` refused the auditors' evidence.

**Cause.** Sigsum's signature names no key, and got the name of the first key that verifies it. That was `key`, until keys were ordered by their IDs.

**Fix.** Such a signature gets the origin's name if its key is listed under that (`verifyUnnamed`, and `#openUnnamed` in JavaScript). So does one in CT's JSON, or in a held head's line of an unknown name.
The order of `key` and `keys` still does not matter.

**Tried and dropped.** A line for each name also passed a test. But heads share an offer, a receipt or an almanac's entry only if they have the same signers, so the heads of clients with a policy would no longer match the public ones.

**Cost.** One more signature check for such a head. If none of a key's names is the origin, the smallest key ID decides, where a584703 took `key`. A reader must know the name that is chosen.

**Test.** `TestASignatureThatNamesNoListedKeyGetsTheOriginsName` (test/clients).

**Left.** An independent test of the fix listed `key` under the host's name, and the same key bare in `keys`. Readers that know only the host's name then miss the fork, where a584703 served them.
The fix stays, since `logs add sigsum` writes the other order, and policies know the origin's name. `TestAReaderThatKnowsOnlyTheHostsNameOpensTheNetworksHead` (test/clients) is expected to fail.
