# K275: a witness cosigned a text without its extension line

**Found by** an independent test of the promises.

**How it showed.** A log had an ML-DSA `key` and Ed25519 in `keys`. A call with both signatures and an extension line got 200, and an Ed25519 cosignature that did not verify.

**Cause.** The first listed key chose the canonical text, and ML-DSA signs no extension lines.

**Fix.** ML-DSA keys come last in the [fixed order](k234-order-of-keys.md). JavaScript dropped the ML-DSA line of such a head where Go kept it, and now keeps it too.

**Cost.** Such a head keeps both lines. If ML-DSA alone has signed, extension lines are still dropped, as the docs say.

**Tests.** `TestACosignatureCoversExtensionLinesThatAnyKeyHasSigned` (head). `TestBothClientsReadALogThatSignsAsACosigner` (test/clients) had wanted the line dropped, and now wants it kept.
