# V4: relays answered `retry` for a log long after its outage

**Found by** an independent test of the fixes of custody, on real processes. No release has this bug.

**How it showed.** A log was down for 30 s, while its old heads overflowed the safes. It came back and every head got its proof, yet all relays answered `retry` for it for 197 s more.

**Cause.** A [parked](k15-held-heads.md) head counts against its log until its next receipt, and was offered again only after a rest of four minutes to an hour.

**Fix.** The rest also ends once the relay's own safe has dropped half of what it had of that log at the head's last receipt. A safe drops only proven heads, so there is room again.

Conflicting heads never leave a safe, so half might never go. So once in each rest any dropped deposit of the log ends it too. On real processes such a log was open 16 s after its outage, where f14c0f3 still answered `retry` after two minutes.

**What was weighed.** Any receipt with a proof could end the rests. But a log could then cause new offers with one head each, and every offer may show its relay to a colluder.

A relay could ask the homes, or the safes at the head's spot, whether there is room again. That would name the head's relay.

**What is left.** A relay whose safe has nothing unproven of the log still waits the rest out. That takes more than 3+f relays, and heads from few tiles. So may one whose early offer came too soon.

**Cost.** A log that fills the safes and then proves some of that gets its parked heads offered early: once more in each rest, and again for each half that it proves.

**Tests.** `TestALogIsOpenedAgainSoonAfterItsHeadsHaveTheirProofs` and `TestALogWithConflictingHeadsInTheSafesIsOpenedAgainSoon` (sim).
`TestALogWithNothingInARelaysSafeIsOpenedAgainSoon` (sim) shows what is left, and is marked as expected to fail.

## The rest

Auditors now tell every relay that greets them how many heads of each log are unresolved. That names no head's relay, and needs nothing of the log at the relay.
A rest ends when the count falls, and once more when it halves. The first version had no such limit, and a log could have caused an offer every 15 s with one head.
A fall counts only after 5 s, or the offer could come before the proofs have freed the room. The third test has lost its mark.
