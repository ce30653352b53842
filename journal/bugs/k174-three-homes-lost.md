# K174: a proven head was lost with its three homes

**Fixed in part. Found by** the design of [three homes](y2-three-homes.md), and seen on real processes.

**How it showed.** An acknowledged head is proven and folded. Its log goes dark, and its three homes lose their disks at once. No relay is lost. All say ready, and a rival of that head proves no fork.

**Causes.** Relays dropped their copies after the window, and the hashes were then at the homes alone. Custody also freed a head up to 2 s before those copies arrived.

**Fix.** Relays drop a proven head only for room. An auditor's pulls leave folded heads out, unless no complete home is left (`home/folded.go`). Archives of hashes, as beside few auditors, were not built: their pages hold one auditor's view, and for scattered old heads they are hardly smaller than the records.

**Cost.** A relay's proven heads stay until they fill their eighth of its budget, and its new disk pulls them all.

**What failed.** A receipt waited until three relays had synced the record. Pushes went out twice a second, and the next relay took the place of a late one. With too few, the receipt brought the proof and freed nothing. That closed the 2 s, and passed the simulations and ten scenarios.

But `two-cores/lost-auditors`, which keeps four cores busy, collapsed in two runs of two. In the one with no other work beside it, 99.0% of hand-ins were in time, with a 99th percentile of 9.5 s. With the same pushes and no wait, all were in time, at 0.37 s. So it was backed out; the commit "Free a proven head only once three relays have it" has the code. The likely cause, not confirmed: the road offers a head again whose receipt is a second later than others, and each repeat was pushed again.

With [segments](../copies-in-bulk.md) a receipt that waits for f+1 relays (439cbfa2) cost 2.6 more frames and 0.6 more syncs a hand-in in one run, which had 99.5% of hand-ins in time against all. It was backed out too.

Left to try: an interim result while the receipt waits. Or let the receipt go at once, and have custody free the head on a later word that names no head.

**Left.** The 2 s. Heads that full relays have dropped, and all that an earlier release dropped, are at their homes alone; at 10^9 heads a month that is most. Settled heads have no records among three auditors or more, so their hashes are at the auditors alone.

**Tests.** `TestAFoldedHeadExposesItsRivalAfterItsHomesLoseTheirDisksAtOnce` (sim), `TestAFoldedHeadComesBackOnlyIfAllItsHomesAreLost` (home). The simulations of hashes now take the folded heads from the relays first, or those would hide a loss.

**Expected to fail:** `TestAProvenHeadOutlivesHomesThatAreLostAtItsReceipt`, `TestAHeadThatRelaysHadNoRoomForExposesItsRivalAfterItsHomesLoseTheirDisksAtOnce` (sim).
