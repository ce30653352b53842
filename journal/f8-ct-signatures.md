# F8: forked CT heads that Google's library verifies were refused

**Partly fixed. Found by** an independent test of the clients, with that library.

**How it showed.** A log signed its victim's head with a byte after the ECDSA signature, or with SHA-384 or SHA-512. No command or relay took it.

**Cause.** We verified only RFC 6962's own form.

**Fix.** In a JSON head, whatever follows the signature's two numbers is cut. What is left is an ordinary head, so other nodes see no change.

**Open.** Other hashes than SHA-256. Such a head cannot be respelled, and nodes of earlier releases would cut off whoever passed it on, as a forger. It needs a new peer protocol.

**Cost.** One more parse of the signature; unmeasured.

**Tests.** `TestBytesAfterACTHeadsSignatureHideNoHead` and, expected to fail, `TestACTHeadSignedWithAnotherHashIsTaken` (head).
