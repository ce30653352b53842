# K237: successors took no hashes from leavers before the first head was folded

**Found by** an independent test of editions, on real processes.

**How it showed.** All auditors left. Their successors got ready, and later could not prove a fork within the sizes that the leavers had mirrored.

**Cause.** Without folded heads, an auditor took hashes only from those that share its shards. A leaver has none.

**Fix.** Every auditor that stays takes all that a leaver has for it. The leaver is unready until each of them says so, also one that is silent.

**Cost.** A dead auditor keeps leavers unready until it is removed.

**Test.** `TestSuccessorsTakeTheHashesThoughNoHeadWasFolded` (sim).
