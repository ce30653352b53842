# K265: a victim's ticket stays `held` after its fork is proven

**Fixed. Found by** a test of a584703 on real processes.

**How it showed.** A victim hands in a forked head just above the log's size, and its ticket says `held`. The log grows, every auditor proves the fork, and the relay lists the evidence. The ticket still says `held`.

**Cause.** `collected` (relay/collect.go) takes evidence only from the head's receipt.

**Fix.** For a slot that is held, `collected` looks for its tree in the relay's public evidence. The reason stays `unresolved` unless the mirror contradicts the tree.

**Tests.** `TestAHeldTicketBringsTheEvidenceThatItsRelayGetsLater` (sim).
