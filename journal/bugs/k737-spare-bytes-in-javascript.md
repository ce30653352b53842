# K737: JavaScript refused a CT head with a spare byte after its signature

**Fixed. Found by** an independent test of the clients and connectors, on real processes.

**How it showed.** `pollinate` proved the fork, and `addFile` threw and held nothing.

**Cause.** F8's fix for such bytes was made in Go alone.

**Fix.** JavaScript cuts them too.

**Cost.** None.

**Tests.** `TestInJavaScriptBytesAfterACTHeadsSignatureHideNoHead` (test/clients).
