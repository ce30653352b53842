# K564: the documented JavaScript never handed in a distrusted log's fork

**Fixed. Found by** an independent test of the clients, on real processes.

**How it showed.** The snippet ended at the `DistrustedError` of `add`, before its round.

**Cause.** K262's fix mended only the Go tutorial.

**Fix.** The snippet tells of that error, and goes on.

**Cost.** None.

**Tests.** `TestTheDocumentedJavaScriptHandsInADistrustedLogsFork` (test/clients).
