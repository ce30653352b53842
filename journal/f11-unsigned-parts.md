# F11, F14: clients relied on parts that nobody had signed

**Found by** an independent test of the clients.

| Id | How it showed | Cause | Fix |
|---|---|---|---|
| F11 | A relay padded the true directory with spaces. It filled the JavaScript client's storage until the next edition, so no head could be saved. | The client stored the relay's bytes. | It stores the tidy form that it verified, and tidies one that is stored already. |
| F14 | A Rekor log changed the name in its victim's signature line. Rekor's library took the head, and no client of ours did. | A line had to name the key, though an ECDSA key's ID does not cover the name. | For a head that one holds, both clients and the commands find the signature ([S2](s2-around-the-signature.md)), and respell the line. |

A relay still answers `unknown-key` to the renamed line itself, so other clients must hand in the canonical form.

**Cost.** None.

**Tests.** `TestAHeldRekorHeadMayHaveAnyKeyName` (head), `TestJavaScriptKeepsNothingUnsignedOfADirectoryOrARekorHead` (test/clients).
