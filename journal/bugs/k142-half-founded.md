# K142: an auditor that restarted soon after a network's founding waited for a dead relay

**Found by** `TestTheParcelsOfAReleaseOutliveAnUpgrade` (e2e), once, on a loaded machine. That run's disks were not kept.

**Cause.** An auditor needs all its relays, half with disks that count, or a majority of empty ones. A relay's disk counts once it has heard a ready auditor,
which can be a held poll, 5 s, after both say ready. A founding that stops halfway meets none of the three while a relay is dead, and the other disks then never count.
With twelve relays and one dead, that is exactly five disks that count. In 6 of 32 runs, relays of d59e502 were killed before their disks counted.

**Fix** (`feed/disks.go`). A new disk has a random name. Before an auditor is ready, it syncs the names of the new disks that it has heard, and counts those from then on.
Whatever such a relay may have lost is on the disk that has the note, and so in every backup with the note.

| Other option | Why not |
|---|---|
| Take the network for new if most of the *heard* relays are empty. | Six wiped relays and a stale one would give an all-clear while five have the fork. |
| End held polls when the auditor becomes ready. | A kill can still fall between two relays' syncs. |

**What has no fix.** An auditor without the note cannot tell a half-founded network from one that lost many disks. So it still waits, and names the dead relay,
if d59e502 was stopped within those seconds, or if its own disk is lost within them. The test means to lose one disk, so it now lets the release finish its founding first.
No disk but the wiped one was then empty in 36 runs.

**Cost.** One sync at a start that meets new disks.

**Wrong guess.** That the dead relay counted as speaking another protocol. That needs its key, and ends after a minute.

**Test.** `TestAnAuditorCountsTheNewDisksBesideWhichItCaughtUp` (feed).
