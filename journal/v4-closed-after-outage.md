# V4: relays answered `retry` for a log long after its outage

**Found by** an independent test of the fixes of custody, on real processes. No release has this bug.

**How it showed.** A log was down for 30 s, while its old heads overflowed the safes. It came back and every head got its proof, yet all relays answered `retry` for it for 197 s more.

**Cause.** A [parked](k15-held-heads.md) head counts against its log until its next receipt, and was offered again only after a rest of four minutes to an hour.

**Fix.** The rest also ends once the relay's own safe has dropped half of what it had of that log at the head's last receipt. A safe drops only proven heads, so there is room again.

**What was weighed.** Any receipt with a proof could end the rests. But a log could then cause new offers with one head each, and every offer may show its relay to a colluder.

**Cost.** A log that fills the safes and then proves half of that gets its parked heads offered early. A relay whose safe has little of the log, or mostly conflicting heads, still waits the rest out.

**Test.** `TestALogIsOpenedAgainSoonAfterItsHeadsHaveTheirProofs` (sim).
`TestALogWithConflictingHeadsInTheSafesIsOpenedAgainSoon` (sim) shows the wait with conflicting heads, and is marked as expected to fail.
