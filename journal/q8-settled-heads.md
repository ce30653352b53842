# Q8: with under three auditors, new disks in turn lost settled heads

**Found by** an independent test of the operator's tools.

**How it showed.** Each relay got a new disk, and then the auditor, each once the last was ready. Of 20 heads that the release b7e22d2 had acknowledged, 19 were gone, and their forks were missed. Settled heads whose blocks had lapsed went the same way.

**Cause.** A settled head never goes up, so it had no copy at homes. A relay's new disk gets only the last blocks and heads. After the relays' turn, the auditor had the only copy.

**Fix** (`fold/copies.go`). With under three auditors, an auditor stores each head of the relays as for a receipt, within seconds of the next one. The relays that make up the copies get those back before they are ready.

**What is left.** A head that an auditor of an earlier release has already folded gets no copy. Once the relays have lost it, its hashes are at the auditors alone.
A copy needs the log's signature, which folding has deleted. Relays would have to store and return bare hashes, and an auditor to take those from relays; that is not built. With three auditors the hashes have three homes.

**Cost.** A mark in the auditor's records, and the method `fold.copied/1`, which the last release refuses: relays then keep their heads. [K44](k44-relay-growth.md) has the disk.

**Test.** `TestWithOneAuditorNewDisksInTurnLoseNoSettledHead` (sim).
`TestWithOneAuditorAHeadThatAnEarlierReleaseFoldedOutlivesNewDisksInTurn` (sim) shows what is left, and is marked as expected to fail.
