# K176: damage in a custody file dropped the rest in silence

**Found by** reading the journal of a584703.

**How it showed.** One bit flipped in the second of three synced records. The next start dropped the third too, and logged no warning.

**Cause.** A record with a wrong checksum is also how [a file](../custody-files.md) ends after a power cut, or when it is used again.

**Fix.** A start searches on for a record with a right checksum under the file's salt. If there is one, it warns, goes on, and soon replaces the file.
It ignores that file's later deletions: a power cut can tear a new value and keep the deletion of the old one. Owners free again what comes back.

**Tests.** `TestAStartDropsNoWholeRecordOfAReelInSilence` and `TestATornValueDoesNotDeleteTheOneThatItReplaces` (kv). The first replaces `TestDamageToAReelLosesOnlyTheRestOfOneFile`, which demanded the loss.

**Cost.** A start reads the stale end of each file once more. Damage in a file's last record still looks like a power cut, and only the owner notices.
