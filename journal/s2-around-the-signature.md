# S2: a Rekor log hid a fork behind white space in its checkpoint

**Found by** an independent test of the fixes to the clients.

**How it showed.** Rekor's library takes a tab or a second space in a signature line. Both clients refused the head, and in JSON beside another checkpoint the commands passed over it in silence.

**Cause.** We parsed the unsigned lines, and each special case left the next spelling open.

**Fix.** For a head that one holds, Go and JavaScript try every word of base64 after the last blank line under every key of the log. Names, key IDs and spaces play no part. In JSON, a size, a root and a blank line mark a checkpoint.

**Open.** A control character in the signed text cannot be respelled, and released nodes refuse it. The commands and `add` report such a head as malformed, and no auditor gets it.

**Cost.** A refused head costs a check for each word and key: for 16 MiB of junk, by estimate, tens of seconds for each key. Relays do not use this path.

**Tests.** `TestNothingAroundASignatureHidesAHeldHead`; expected to fail: `TestAHeadWithASignedTabIsTaken` (head); `TestBothClientsFindTheSignatureOfAHeldHead` (test/clients).
