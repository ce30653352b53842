# K174: a proven head was lost with its three homes

**Fixed while relays have room. Found by** the design of [three homes](y2-three-homes.md), and seen on real processes.

**How it showed.** An acknowledged head is proven and folded. Its log goes dark, and its three homes lose their disks at once. No relay is lost. All say ready, and a rival of that head proves no fork.

**Causes.** Relays dropped their copies after the window, and the hashes were then at the homes alone. Custody also freed a head up to 2 s before those copies arrived.

**Fix.**
- A receipt waits until three relays have synced the record (`home/relayed.go`). If three cannot be had, it brings the proof and frees nothing.
- Relays drop a proven head only for room. An auditor's pulls leave folded heads out, unless no complete home is left (`home/folded.go`).

| Not built | Why |
|---|---|
| Pushing to relays with each batch of receipts | Twelve messages a second for each relay and auditor, and one stalling relay would hold every batch. |
| Waiting for the 2 s batches | The road offers a head again whose receipt is a second later than others. |
| Waiting for all 3+f | Liars could delay every receipt. Three include an honest one, and the rest get the same push. |
| Archives of hashes, as beside few auditors | Their pages hold one auditor's view. For scattered old heads they are hardly smaller than the records. |

**Cost.** A proof comes up to half a second later, and about 2 s when a needed relay first stalls. A busy auditor sends a relay four times as many pushes (121 a minute against 31, in the simulation), and each is synced. A repeated head goes to its relays once in each run of an auditor, whose memory of that takes about 10 MB. With under three relays in reach, proven heads are parked. A relay's proven heads stay until they fill their eighth of its budget, and its new disk pulls them all.

**Left.** Heads that full relays have dropped, among them all that an earlier release dropped, are still at their homes alone. At 10^9 heads a month that is most. Settled heads have no records among three auditors or more, so their hashes are at the auditors alone. And an auditor that remembers a head as relayed does not see that relays have dropped it since.

**Tests.** `TestAFoldedHeadExposesItsRivalAfterItsHomesLoseTheirDisksAtOnce`, `TestAProvenHeadOutlivesHomesThatAreLostAtItsReceipt` (sim); `TestThreeRelaysHaveSyncedAHeadBeforeItIsFreed`, `TestNoRepeatFreesAHeadThatTooFewRelaysHave`, `TestAFoldedHeadComesBackOnlyIfAllItsHomesAreLost` (home). The simulations of hashes now take the folded heads from the relays first, or those would hide a loss.

**Expected to fail:** `TestAHeadThatRelaysHadNoRoomForExposesItsRivalAfterItsHomesLoseTheirDisksAtOnce` (sim).
