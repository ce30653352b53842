# C12: beside a dead relay, slow disk swaps still lost its heads

**Found by** an independent test of the fix of [D7](d7-custody-in-turn.md), on real processes.

**How it showed.** One of three relays acknowledged ten heads and died with its disk. The other two got empty disks in turn, each down for 4 s. They said ready after 3 s instead of 18, and all ten heads were lost, in 3 of 3 runs.

**Cause.** A relay waits for a silent owner only if another owner shows that its disk lost something. An owner said so only of a parcel that it still needed. While a custodian is down, owners replace and retire the parcels that it had, so after a few seconds nobody missed anything.

**Fix.** An owner frees those retired parcels in its first renewal. It frees only what the custodian has confirmed, so a custodian that is told to free a parcel which it lacks knows that it has lost something. That holds for backups too, and needs no new message.
An owner that restarted meanwhile has forgotten what was confirmed. It reports a loss if the custodian has nothing from its earlier life.

**What was weighed.** The owner cannot find the loss in the report, since the same call frees those parcels. Taking every empty disk for lost would miss backups, and make a new network wait for each relay that is not yet up.

**Cost.** A slow swap beside a dead relay now takes the 18 s of a quick one. So does a plain restart there, if the relay crashed between freeing a parcel and saying so, or if it is new to a restarted owner.

**Tests.** `TestDisksReplacedSlowlyWaitForASilentOwner` (custody) fails without the fix, for empty disks, backups and restarted owners. `TestASlowRestartDoesNotWaitForASilentOwner` bounds the wait. On real processes the case above lost nothing.

## Backups that no owner could tell from intact disks

A backup still passed for an intact disk if every owner that answered had restarted meanwhile. That was known by reading.
`TestBackupsThatNoOwnerCanTellFromIntactDisksWaitForTheHeirs` then lost a head with 3, 4 and 9 relays. It also found a second case:
with three relays, backups so new that they lack only the dead relay's last parcel.

| Option | Result |
|---|---|
| A restarted owner's answer counts for nothing | Misses the second case |
| Always wait for a silent owner | Each plain restart beside a dead relay would take 18 s |
| **Compare with the silent owner's other custodians** | Chosen: it asks about the very parcels at risk |

In `custody.compare` the relay names what it holds, and a fellow says whether it has more that it has yet to inherit.
The cost is that a relay which was down while an owner sealed its last parcels waits too, though it has lost nothing.
