# K804: import passed a base whose CT key a skipped log has too

**Fixed. Found by** an independent test of the clients and connectors, on real processes. a584703 has it too.

**How it showed.** The list gave the key to another server, as a retired or a test log. `logs import --base` passed, and auditors took that log's honest head for a fork.

**Cause.** K474's fix compared the base only with the entries that are taken.

**Fix.** Skipped entries are compared too.

**Cost.** Such an import now fails, and says what to remove.

**Tests.** `TestImportFailsIfASkippedCTLogHasTheKeyOfOneInTheBase` (cli).
