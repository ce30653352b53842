# Z4: JavaScript refused heads under a new key while its one named node was down

**Fixed. Found by** an independent test of the fixes to the clients.

**How it showed.** After a rotation `add` threw in every run, though the relays served the new directory.

**Cause.** The fix of [B2](b2-new-key-refused.md) asked only the node in `directory`.

**Fix.** `add` asks the relays first, as a round does.

**Cost.** A refused head shows a relay that time, and no head. Each dead relay delays the refusal by one timeout.

**Test.** `TestJavaScriptAsksRelaysForANewKeyWhileItsNodeIsDown` (test/clients).
