# K808: a stripped signature keeps a fork from clients that pin its key

**Open. Found by** an independent test of the clients and connectors, on real processes. a584703 has it too.

**How it showed.** A log signed with two keys, and a stranger brought a head with one line stripped before anybody brought it whole. A bystander that pins the other key exited 0 for good, and a victim until the log grew.

**Cause.** Evidence keeps the copy of each head that came first. Nodes join the lines of a stored head, but never renew a piece, nor the mirror's tip from which the next is made.

**Fix.** None was tried, for want of time. A renewed piece would have to replace the stored one at every node.

**Meanwhile.** List both keys, as the directory does.

**Tests.** `TestAStrippedSignatureKeepsNoForkFromClientsThatPinItsKey` (ledger) is expected to fail.
