# K47: cosigning stopped after a new keeper began at serial 1

**Found by** an independent test of the operator's tools (`operator/keeper_serial_restarts`). This is only that part of K47.

**How it showed.** Every operator pinned a new keeper's key, whose first edition had a lower serial than the last of the old one. All nodes
said ready, and no auditor cosigned again.

**Cause.** Pledges name the edition that they were made under, and an auditor waits until it has one as new. Feeds and parcels do the same.
The node threw its saved edition away, since it did not verify under the new key, and so went backwards.

**Fix.** A node notes the pinned key in `data/keeper`. If its saved edition verifies under that one, and the new keeper's is not numbered above it,
the node does not start, and says which serial the keeper must set. `directory handover` numbers on by itself.

**What was rejected.** Reading the serial of a saved file without verifying it: a damaged file would then keep a node down. Ordering editions by
keeper and serial in all three mechanisms: that changes three formats for a mistake that one more signature mends.

**Cost.** One small file. A node with an empty disk cannot know, nor can one that changes its keeper in the same restart as its upgrade from store format 2.

**Test.** `TestANewKeeperMustNumberOn` (daemon).
