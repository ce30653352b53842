# K238: all said ready before the leavers' public heads were copied

**Found by** an independent test of editions, on real processes.

**How it showed.** All auditors left, over slow links. They were stopped once all said ready, and two thirds of 1,500 unresolved heads were gone.

**Cause.** A starting auditor asked only the ring, so successors vouched for each other. The leavers' visits pushed blocks to them, and nothing waited for that.

**Fix.** A starting auditor also asks leavers, and beside one it never takes the network for new. Each auditor that stays copies every leaver's records, and visits it for later ones. A leaver is unready until all of them have synced those, and its own latest blocks.

Comparing keys at the leaver was rejected: a record that no new disk can verify would have made it wait for ever.

**Cost.** A new method, `feed.taken`. Under each edition with leavers, every auditor reads their keys once, and visits them every second. A leaver stays unready beside an auditor of an earlier release. Speed was not measured.

**Test.** `TestLeaversWaitUntilTheirPublicHeadsAreCopied` (sim).
