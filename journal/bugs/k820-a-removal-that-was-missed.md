# K820: a node that missed its removal gave an all-clear for good

**Fixed. Found by** an independent test of the operator's tools, on real processes. a584703 has it too.

**How it showed.** A relay was paused for a few seconds while the keeper removed it. The log then forked and was distrusted. The relay listed no fork and no later directory, and its client's `pollinate` exited 0.

**Cause.** [K742's fix](k742-a-removed-node-gives-an-all-clear.md) went by the node's own edition. Peers end the handshake with a removed node, so this one never gets that edition.

**Fix.** A node that nobody has called for 20 s, and that its peers turn away, answers as a removed one does. The next call from a peer ends that.

**Cost.** A node that is ahead of all its peers' directories refuses in the same way. For the first 20 s or so the old answers go on.

**Test.** `TestANodeThatMissedItsRemovalGivesNoAllClear` (sim). `TestARemovedNodeIsNotReady` asked for pollen at a route that the simulation lacks, so that check could not fail; it now asks the relay itself.

**Two at once.** An independent test of the fix removed two such relays, which went on calling each other. A relay with [no way to an auditor](k883-a-lone-relay-gives-an-all-clear.md) now also counts as removed while its auditors turn it away. `TestRelaysThatReachOnlyEachOtherGiveNoAllClear` (sim) shows it.

**With an auditor.** A relay that missed its removal together with an auditor stayed in touch with that one, and neither learned of it. Now any node whose [news is old](../bulletins.md)
counts as removed once an auditor turns it away, which replaces the rule for two at once. `TestARelayThatMissedItsRemovalWithAnAuditorGivesNoAllClear` (sim) shows it.
