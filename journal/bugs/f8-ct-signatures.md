# F8: forked CT heads that Google's library verifies were refused

**Partly fixed. Found by** an independent test of the clients, with that library.

**How it showed.** A log signed its victim's head with a byte after the ECDSA signature, or with SHA-384 or SHA-512. No command or relay took it.

**Cause.** We verified only RFC 6962's own form.

**Fix.** In a JSON head, whatever follows the signature's two numbers is cut. What is left is an ordinary head, so other nodes see no change.

SHA-224, SHA-384 and SHA-512 are taken as [irregular heads](../../docs/formats.md#irregular-heads). Passed on as it came, such a head is a forgery to earlier releases:
they would cut off the sender, and an heir would drop it. So its canonical form has a key ID of its own. They take that for a key which they have yet to learn, give no receipt,
and keep it dormant in custody. Its identity includes the hash, so it never stands in for a twin that they can read.

**Wrong guess.** That this needs a new peer protocol. The key ID is not signed, so it can be respelled.

**Open.** MD5 and SHA-1, which that library takes too. A log that signs only with SHA-256 could not be framed through them. But one that signs with MD5 in good faith could:
a stranger steers its root by adding entries, and about 2^64 hashes (2^80 for SHA-1) give a second head under the same signature. The evidence would look like that of
a true fork, so taking these breaks the third promise. The holder of such a head gets `bad-signature`, and should not rely on it.

**Cost.** One more parse of the signature; unmeasured. Nodes and clients of earlier releases cannot verify such a head or its evidence. While homes or safes run one, it may get no receipt and stay in custody,
and heads that are copied in one call with it must be offered again. The JavaScript client cannot verify SHA-224.

**Tests.** `TestBytesAfterACTHeadsSignatureHideNoHead`, `TestACTHeadSignedWithAnotherHashIsTaken` and, expected to fail, `TestACTHeadSignedWithABrokenHashIsTaken` (head);
`TestBothClientsTakeIrregularHeadsAlike` (test/clients).
