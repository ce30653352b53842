# S3: a junk line under another name hid an ECDSA log's fork

**Found by** an independent test of the fixes to the clients.

**How it showed.** A forked checkpoint had a junk line with the key's ID before the true line, and another after it. `pollinate` said "does not verify", where the last release exposed the fork.

**Cause.** `OpenHeld` tried one line for each key, and [F14's fix](f14-renamed-signature-line.md) let a line of any name take that place.

**Fix.** It tries them all: see [S2](s2-around-the-signature.md).

**Cost.** As for S2.

**Tests.** `TestNothingAroundASignatureHidesAHeldHead` (head).
