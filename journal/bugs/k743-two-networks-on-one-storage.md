# K743: JavaScript clients of two networks on one storage disturb each other

**Partly fixed. Found by** an independent test of the clients and connectors, on real processes.

**How it showed.** A round died with a TypeError, and the other client told of a head that is set aside.

**Cause.** The state is one item with one directory. Each client takes the other's directory for none, and replaces it.

They also shared the count of rounds, so a client with two relays of its own began each round at the same one.

**Fix.** Each pinned key has its own directory and turn of relays in the one item. A head notes which other networks the item had when it was added, and their rounds do not call it set aside.
Heads and evidence stay common. An item for each keeper would leave them behind when a program pins another key.

**Still open.** A network's first round tells, once, that the others' earlier heads are set aside. A program that has replaced its keeper's lost key, and whose log is gone from
the new directory, has the very same storage and options, and must be told. No client can tell the two apart.

**Cost.** The directory of a key that is no longer pinned may stay in the item. Each client tells of the forks of logs that the others use.

**Tests.** `TestJavaScriptClientsOfTwoNetworksKeepTheirOwnDirectoriesAndTurns` (test/clients). `TestJavaScriptClientsOfTwoNetworksMayShareAStorage` is expected to fail.
