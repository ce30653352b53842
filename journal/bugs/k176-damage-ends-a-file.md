# K176: damage in a custody file drops the rest in silence

**Open.** Known from the docs or the journal of a584703. No fix has been tried since.

One bit flips in the second of three synced records. The next start drops the third too, and logs no warning. Only the parcels' owners can notice.

**Cause.** A record with a wrong checksum is also how [a file](../custody-files.md) ends after a power cut, or when it is used again.

**Expected to fail:** `TestAStartDropsNoWholeRecordOfAReelInSilence` (kv).
