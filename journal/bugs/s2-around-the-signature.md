# S2: a Rekor log hid a fork behind white space in its checkpoint

**Found by** an independent test of the fixes to the clients.

**How it showed.** Rekor's library takes a tab or a second space in a signature line. Both clients refused the head, and in JSON beside another checkpoint the commands passed over it in silence.

**Cause.** We parsed the unsigned lines, and each special case left the next spelling open.

**Fix.** For a head that one holds, Go and JavaScript try every word of base64 after the last blank line under every key of the log. Names, key IDs and spaces play no part. In JSON, a size, a root and a blank line mark a checkpoint.

A control character in the signed text was still refused, as were bytes that are not UTF-8. Such a head is now [irregular](../../docs/formats.md#irregular-heads): its text travels in base64
under a plain origin, size and root, so no page, log line or series of heads sees those bytes. Its key ID makes it `unknown-key` to earlier releases, for the reasons in [F8](f8-ct-signatures.md).
A holder also tries the text exactly as it stands, since the log may have signed a CRLF or a line of one tab.

**Cost.** A refused head costs a check for each word and key: for 16 MiB of junk, by estimate, tens of seconds for each key. Relays do not use this path.
An irregular text grows by a third, so it is outsized from about 48 KiB. Its `Timestamp` line is not read, and a cosignature covers the wrapped text. Earlier releases have the limits in F8.

**Tests.** `TestNothingAroundASignatureHidesAHeldHead`, `TestAHeadWithASignedTabIsTaken`, `TestAnIrregularTextIsEvidenceOnlyOfWhatWasSigned` (head);
`TestBothClientsFindTheSignatureOfAHeldHead`, `TestBothClientsTakeIrregularHeadsAlike` (test/clients); `TestAnIrregularForkOutlastsAnUpgrade` (test/e2e), beside nodes of 83d7ee1 and f14c0f3.
