# K174: a proven head is lost with its three homes

**Open. Found by** the design of [three homes](y2-three-homes.md), and seen on real processes.

**How it showed.** An acknowledged head is proven and folded. Its log goes dark, and its three homes lose their disks at once. No relay is lost. All say ready, and a rival of that head proves no fork.

**Cause.** Relays drop their copies after the window, or when full, and the hashes are then at the homes alone. Custody also frees a head up to 2 s before those copies arrive.

**A fix to try.** Let relays keep a folded head's hashes, as they do in a network of under three auditors. Give a receipt only once the relays have their copies.

**Tests.** `TestAFoldedHeadExposesItsRivalAfterItsHomesLoseTheirDisksAtOnce` (sim) is expected to fail. The loss of two homes is its control. The 2 s and full relays are not tested.
