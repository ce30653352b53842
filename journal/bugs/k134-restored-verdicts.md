# K134: a restored auditor showed a proven head as unresolved

**Late, not lost.** Three copies of the upgrade test beside other load, on four cores, failed 5 of 18 runs, four of them after empty disks.
Each time the verdict came 0.8 to 1.1 s later. The suspects (the tile spool, relays' cheaper copies, put-off syncs) were wrong guesses.

Heads from a store of format 2 stay public, but only their homes take their hashes onto a new disk. Any other auditor was ready while such a head
waited for its review to borrow the proof.

| Option | Result |
|---|---|
| Readiness waits for one review | Not built: beside a dark log, a review gets through about 13 heads a second. |
| A look-up asks the homes, if the head is open and from before the refill's end | Chosen. It costs up to three calls. Four copies on two cores passed 24 of 24 runs. |

`TestAReadyAuditorOnANewDiskShowsNoProvenHeadAsUnresolved` (sim) failed 5 of 5 runs without it. `/v1/unresolved` still lists such a head until the review or a look-up comes to it.
