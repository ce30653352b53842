# K385: a CT log's origin changes when its address gets another key

**Open. Found by** an independent test of this round's fixes, on real processes.

**How it showed.** With `--logs trusted_root.json`, a held fork of the former log is set aside, and relays that know the old origin refuse it under the new one. `pollinate` exits 1, not 3: once for a held head, and each time for a given one.

**Cause.** The fix of K260 gives the address to the key in service, but states and hand-ins name a CT head by its origin.

**Fix.** None yet. To leave the address with the earliest key would misname the current log's heads, for a tiled log and for each network that knows only the new key. A fix needs CT heads to be stored and handed in by their key. K260's fix stays, since it ended a false fork.

A trial on real nodes gave two networks the same two keys under opposite origins, and handed one head to each under both namings. Each took its own naming, and answered the other with `unknown-key`.
The root, the state and the head are the same for both networks, so no rule that names a log from those is right for both. Only a change of the protocol could be.

**Cost.** Such a client must use the network's directory or logs file.

**Tests.** `TestACTLogKeepsItsOriginWhenItsAddressGetsAnotherKey` (loglist) is expected to fail.
