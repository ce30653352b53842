# A second look at custody with shared keys

Custody was rewritten in 592561d. This entry records an independent test of it, and two faults that it found.

## One liar could end a lease with 4 to 6 relays

A restarted owner tells its key holders that it is stalled if more custodians than may lie report parcels that it lacks.
With 4 to 6 relays that number was 0. So one custodian with made-up names cost a working owner its lease everywhere, and the
holders gave its keys out. The same test passes at d59e502. The old test of made-up names used only nine relays.

| Option | Result |
|---|---|
| Say that such networks bear no liar | Rejected: escrow exists so that one relay alone reads nothing |
| Ask for two custodians at least | Chosen. A lone honest custodian entrusts its copy to the others, which then report it too |

`smallliar_test.go` tests both sides. It was not tried on real processes.

## Crowded heirs could all skip one parcel

An heir mixes an estate again only within its allowance, and took the parcels in random order. So all heirs could skip the same one
for several leases. `TestCrowdedHeirsMixAnEstateThatTheyCannotKeep` failed in 2 of 19 runs. Now each heir starts at its own offset,
with the parcels that it has mixed least often. The unchanged test then passed 75 of 75 runs. The two parts were not measured apart.

## An heir asked for shares too seldom

CI once reported a lost head at the end of K85's test, 16 s after the owner's crash. It happened again in 1 of 40 runs.
My first guess was that the shares had been erased, but all were there. The heirs had been asking in vain for a minute, so their rounds
were 6 s apart. The holders found the lapse after 10 to 12 s, and the head then waited for the next round.

| Longest pause while a key is missing | From the crash until the head is in a mix | Runs over 16 s |
|---|---|---|
| Half a lease | 9.9 to 16.5 s | 4 of 72 |
| **A sixth** | 10.9 to 12.9 s | 0 of 90 |

The test is unchanged. An estate whose key never comes now costs its heirs three times the questions.

## What held

On real processes, 40 clients handed in distinct old heads during the faults, so every head stayed in custody. None was at the
auditor before crowds came, and every acknowledged one arrived afterwards. Most runs used 592561d's custody, at 30 hand-ins a second.

| Faults | Relays |
|---|---|
| The owner and a custodian wiped at an acknowledgement | 3, 4, 5, 7, 20, 40 |
| Disks replaced in turn as `/readyz` allows; the owner alive, dead or cleanly stopped | 3, 4; 4, 5, 7, 20; 7 |
| Old backups in turn, with the owner dead | 5, 7 |
| New keys; removal and return; removals down to three; each followed by two wipes | 5, 7; 7; 7 |
| Partitions longer than a lease, two-sided and by single links | 5, 7 |
| Nine relays lost in turn, the owner and its heirs first | 20 |
| An upgrade from d59e502 after the owner and a custodian were wiped | 5, 7, 20 |

- With 6 of 20 relays paused and then killed, no hand-in got `retry`, as at d59e502.
- Heirs multiply heads. After half of 20 relays had lapsed five times, owners held 2.1 KB for each head, against 1.6 KB at d59e502.
  A relay keeps a head once, so the bound is one for each relay.
- The last of three relays took 21 to 204 s to get its heads out, and 17 to 125 s at d59e502. With more left it took at most 15 s.
- Drawing 30,000 rings for each size put 0.25% of networks at risk at 400 relays, and 0.12% at 1,000. That is under the test's bound.
  It counts 5% rounded down. One more liar puts 55% at risk at 30 relays, 14% at 50, and 3% at 70.

## Erased shares stayed on the disk (K84)

Erasing was a delete in the store. A quiet relay's raw files held up to 193 shares, until the store dropped a log file after about four minutes.
[The files for parcels](custody-files.md) bound that time.

## Parcels that only a few custodians had (K85)

With 200 relays, an owner on a new disk could not fetch a parcel that only four custodians had. It kept its lease at the key holders,
so the head waited for all ten minutes of the test. Four liars would look the same to it, so I first took this for a limit of any design.
That holds only for the key. The parcel is sealed, and can go to its owner by any way.

| Option | Result |
|---|---|
| The owner gives out a key for that one parcel | Rejected: a liar would get any parcel opened that it kept after it was freed, or that was in flight at the crash |
| The few copy the parcel to the other custodians, as with escrow | Rejected: one liar's made-up parcels would make honest custodians count against the owner's lease |
| The owner tests its own link, and gives up its lease if that is slow | Rejected: one liar's made-up names would open a slow relay's parcels. It also does nothing for a cut link |
| The owner fetches through other relays | Rejected: it does not know what a custodian has that is cut off, and liars could hold its turn |
| **A custodian without the key gives the parcel back through the key holders** | Chosen. A holder that keeps its share back is in touch with the owner. Only the custodian that calls is affected by its own lies |

Both ends sign, so a way can only delay. The owner keeps one unfinished parcel for each custodian. A key holder that is no custodian now sees such a parcel, sealed.

Two more changes were needed. Each figure is from the simulation, with two parcels of 256 KiB and a lease of 12 s, from the owner's start until it has all heads:

| Fault | Before | Giving back | And the two changes |
|---|---|---|---|
| Cut off from the only 1 of 20, or 4 of 80 or 400 | not in 9 minutes | 14 to 16 s | 14 to 16 s |
| Their replies are lost | not in 9 minutes | not in 9 minutes | 70 to 72 s |
| 5 KB/s to the owner, 1 of 20 | not in 9 minutes | not in 9 minutes | 224 to 280 s |
| 20 KB/s, 4 of 80 | not run | not run | 144 to 196 s |
| Cut off from all 8 custodians of 400, and 7 holders lie | not run | 80 s | 80 s |

- An owner that never got a custodian's report still renewed the lease there. It now says that it is stalled until it has one.
- Fetches that came too late took most of a slow link. They now rest while pieces come from that custodian.

At 5 KB/s with 4 of 80, the owner loses its lease and the heirs get the key, before and after.

**What stays.** The heads wait for as long as the owner's link needs for the parcels, and several custodians can send the same one at once.
No design can open them sooner. Suppose that four liars confirmed a parcel and now deny it, and a fifth custodian lost its disk with the owner. Every other relay then sees
the same as if the sixth were a liar, and the only one that got a parcel in flight at the crash.
