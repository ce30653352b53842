# K742: a removed node that still ran gave an all-clear for good

**Fixed. Found by** an independent test of the clients and connectors, on real processes. a584703 has it too.

**How it showed.** A client's own relay was removed and kept running. The log then forked and was distrusted. `pollinate` exited 0, since the relay listed no fork and said that no later directory exists.

**Cause.** Only `/readyz` heeded the removal.

**Fix.** A node that knows of its removal answers its lists with 503, as well as a request for a later directory, and hands out no pollen. The client then asks its first address for the directory, and its round fails for want of news.

**Cost.** One look-up of the node's own entry for each request with pollen; not measured.

**Tests.** `TestARemovedNodeIsNotReady` (sim).

**What the fix broke.** With no pollen at all, `/v1/collect` panicked for `cosigners=all`, and forks that the relay knew were hidden. An independent test found both. A removed relay now still names and serves those forks, as a `partial` list, which a client takes for no answer. `TestARemovedRelayAnswersATicketThatWantsAllCosigners` (sim) guards against the panic.
