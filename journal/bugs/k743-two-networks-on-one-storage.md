# K743: JavaScript clients of two networks on one storage disturb each other

**Open. Found by** an independent test of the clients and connectors, on real processes.

**How it showed.** A round died with a TypeError, and the other client told of a head that is set aside.

**Cause.** The state is one item with one directory. Each client takes the other's directory for none, and replaces it.

**Why it stays.** An item for each keeper would leave a client's heads behind when its program pins the keeper's next key, which the one item survives. No fix was tried.

**Meanwhile.** Give each network's client a storage that puts a prefix before the item's name.

**Tests.** `TestJavaScriptClientsOfTwoNetworksMayShareAStorage` (test/clients) is expected to fail.
