# F14: a Rekor log hid a fork behind another name in its signature line

**Found by** an independent test of the clients.

**How it showed.** The log changed the name in its victim's signature line. Rekor's library took the head, and no client of ours did.

**Cause.** A line had to name the key, though an ECDSA key's ID does not cover the name.

**Fix.** For a head that one holds, both clients and the commands find the signature ([S2](s2-around-the-signature.md)), and respell the line.
A relay still answers `unknown-key` to the renamed line itself, so other clients must hand in the canonical form.

**Cost.** None.

**Tests.** `TestAHeldRekorHeadMayHaveAnyKeyName` (head), `TestJavaScriptKeepsNothingUnsignedOfADirectoryOrARekorHead` (test/clients).
