# K410: an owner freed acknowledged heads of an unlisted log

**Found by** reading custody for K245. It has not been run on real processes.

**How it showed.** A relay with a disk budget of 32 MiB acknowledged 90 heads of 7 KB. Their log was unlisted for some minutes, the relay restarted, and the log was listed again. 54 of the heads were pending nowhere.

**Cause.** Three minutes after an edition, dormant heads had a small part of the disk share. `plan` freed the rest, though they were acknowledged.

**Fix.** The rule is gone. Dormant heads stay for the window, and count against the room for new ones. That would let junk fill a relay, so [K458](k458-sealed-under-an-old-key.md) refuses it on its way in.

**Tests.** `TestAnOwnerKeepsItsAcknowledgedHeadsWhileTheirLogIsUnlisted` (custody). `TestDormantHeadsTakeLittleRoom` demanded the loss. `TestDormantHeadsTakeTheRoomOfNewOnesUntilTheWindowEnds` replaces it.

**Cost.** Unlisting a log no longer gives its room back before the window ends. One log may have had four fifths of it, or eight ninths with urgent heads. Several logs can take all of it: [K641](k641-dormant-heads-fill-a-relay.md). Dormant heads stay in memory too.
