# Searching for a pledge

`TestANodesLoadGrowsFarSlowerThanTheNetwork` was killed at 55 GB. The first guess was that nodes held more: canaries' keys, caches or the almanac.
But at 400 relays the heap had 2 GB, and the stacks of 796,000 goroutines had 6, at the start alone.

Under any edition but the first, a holder that finds no pledge asked every node at once. In a new network all nine holders of each auditor do so,
which is 1.7 million calls at 900 relays. 94fe855 had the same code and passed; why is not known.

A holder now asks 64 nodes at a time, in random order, and stops once its auditor has pledged. Skipping the search when the auditor has no pledge
would be wrong, since one that has just started has none to give.

| The start of 400 relays | Memory |
|---|---|
| 94fe855 | 10.1 GiB |
| Before the change | 9.5 GiB |
| After it | 3.9 GiB |

The cost is 2 s for each part with a silent node. So a search of 1,080 nodes can take 34 s, not 2.

The whole test now peaks at 14 to 15 GiB, and takes 386 s on eight cores. Its closest bound is an auditor's bytes at 900 relays:
38,600 a second, which is 1.92 times those at 50, where 2 is allowed.
