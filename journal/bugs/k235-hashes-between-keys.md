# K235: hashes were lost when a log's key was replaced while it was down

**Found by** an independent test of the auditors' core, on real processes.

**How it showed.** The keeper replaced a dark log's key. After restarts, or new disks in turn, all said ready, and rivals of folded heads could not be proven.

**Cause.** A mirror verified its stored tip, and other auditors' tips, under the listed keys alone. It began again, and overwrote the edge from which its tiles hang. A refill that ended with no branch counted as a success.

**Fix.**
- A former key verifies a stored tip. Between auditors it may begin a branch, or carry one through its auditor's pledge. It moves no other tip, since it may be stolen.
- An auditor that cannot go on from its tip sets the edge aside, and grafts it once the log links it to the next branch. It is not ready until then. Nor is a sole auditor's new disk, while it cannot take the relays' archives.
- A refill [waits for hashes that are owed](k236-unlinked-hashes.md).

**A wrong idea** was to keep every tip. After a theft, a restart under a new pin is what frees an auditor from a thief's tip. So a tip under a former key is set aside if the pin is [new](k430-pin-from-before-a-theft.md), or not known to be on its branch.

**Cost.** One new record in the mirror's space; the format's number is the same. An auditor without a pin no longer forgets a removed key's tip at a restart, and a new disk may take such a tip from another auditor while the log is dark. Speed was not measured.

**Limit.** Once the next branch has begun, nothing waits for an edge above its tip, or of a log without a `url`: nobody can tell that from a thief's, against which the keeper has set the pin. It stays on the disk, and no new disk gets it unless it links.

**Tests.** `TestHashesOutliveAKeyThatIsReplacedWhileItsLogIsDown`, `TestASoleAuditorsNewDiskIsNotReadyWithoutTheRelaysArchives` (sim).
