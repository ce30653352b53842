# K43: idle connections used up a node's open files

**Found by** an independent test of relays, `relay/descriptors`. With a limit of 4,096 open files, idle connections shut clients out and ended the relay.

**Cause.** The bound on connections was a constant. The redesign had halved it, which let the script pass and only moved the limit at which it fails. Auditors had the same fault.

**Fix.** The public port of either role takes at most half of the limit, and makes room as before. Unfinished handshakes at the peer port have a bound of their own, in `peer/lobby.go`.

**Cost.** Below 4,096 open files a relay holds fewer connections.

**Tests.** `TestIdleConnectionsLeaveANodeItsOpenFiles` (test/floods).
