# Y2: a proven old head is kept by three auditors and no relay

**Found by** reading the design beside the first promise, and shown in the simulation.

**How it shows.** An old head is acknowledged and gets its proof. Its three homes lose their disks before any is refilled, and the log goes dark. A rival of the head then proves no fork, though no relay failed.

**Why it is so.** A receipt with a proof frees the head at its relay. Relays must fold consistent heads, since over 10^9 a month do not fit on them.
Folding keeps what could prove a fork, which is the hashes between the head and a later one. For old heads of every size those grow with the log, so they are at auditors, whose disks are made for that.
The head is on three disks throughout, and outlives any two. But they are auditors' disks, where the promise names relays.

**What was weighed.** A [deposit](k15-held-heads.md) for proven heads too would fill the safes with honest traffic, or with replays. Their logs would then get `retry`, and unproven heads, which may be forks, would find no room.
Keeping a head at relays for a while only moves the moment from which it is at its homes alone. More homes would need more losses, and still be no relays.

**What bounds it.** A head without a proof stays on 3+f relays. A lost home's copies are made again from 15 s on, and the hashes of folded heads after ten minutes. A log that answers gives the hashes again, though not its signature on the lost head.

**Test.** `TestAProvenHeadOutlivesTheDisksOfItsThreeHomes` (sim), marked as expected to fail.

## Fixed by the one store

A proven head is now a record at the 3+f relays of its shard too, in room of its own, so it takes none from a possible fork. See [one-store.md](../one-store.md) for the cost.
The test has lost its mark. What is left: the relays get the head up to 2 s after the receipt, and drop it after the window or when that room is full.
