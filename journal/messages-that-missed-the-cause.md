# Messages that missed the cause

**Fixed. Found by** an independent test with files as people save them.

| Input | Now | Why |
|---|---|---|
| A compressed or UTF-16 body or file | Refused by name, at every node and command | Unpacking would let a stranger make a relay work a thousand times its bytes. The first bytes decide, since a relay drops the headers that it does not read. |
| A checkpoint with CR line ends | Works if every line ends so; otherwise the refusal names CR | A log may sign a CR within a line, so only a text with no newline is safe to change. |
| A held checkpoint with spaces at its lines' ends, or a witness list with CR | Works | Found by saving each kind of input in 11 to 25 other ways. The signature shows that trimming was right. |
| An RSA key in PKCS #1 | Works | Sigstore's trusted root allows that form. |
| `"size": null` in evidence | Says that the size is missing or null | It was read as 0. |

**Tests.** `TestRefusalsOfPackedOrIncompleteInputNameTheCause` (test/e2e); `TestCarriageReturnsAsLineEnds` (head); `TestBothClientsOpenRekorsHeadsUnderEveryKindOfKey` (test/clients).
