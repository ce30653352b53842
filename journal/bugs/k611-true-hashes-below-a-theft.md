# K611: the recovery from a theft lost the hashes of true folded heads

**Found by** an independent test of the operator's tools.

**How it showed.** After a pin and new keys, no auditor had the roots of true heads below the thief's fork. With the log dark, their rivals stayed unresolved.

**Cause.** The mirror linked only the thief's size to the new branch. That opens no subtree that the fork runs through. The new branch also overwrote such tiles.

**Fix.** The mirror descends the old tree to the fork, and gets a link for each subtree on the way. It keeps a tile of the old branch before it overwrites it.

**Cost.** Up to two requests to the log for each level of the tree, and the thief's tiles stay on the disk. A log with no url is [K616](k616-theft-with-no-url.md).

**Test.** `TestTrueHashesOutliveAThiefsBranch` (sim).
