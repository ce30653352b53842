# K803: the documented JavaScript ran no round after a full storage or a bad file

**Fixed. Found by** an independent test of the clients, on real processes. a584703 has it too.

**How it showed.** The forked head that `add` held reached no auditor.

**Cause.** The example threw every error that was not of three classes again.

**Fix.** It prints any error and goes on.

**Cost.** None.

**Tests.** `TestTheDocumentedJavaScriptRunsItsRoundAfterAnyError` (test/clients).
