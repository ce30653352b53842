# K474: import kept a CT log of the base whose key another log has

**Fixed. Found by** an independent test of this round's fixes, on real processes.

**How it showed.** The base had one log, and a newer root only the other. An honest head of the second then proved a fork of the first.

**Cause.** K363's fix counted only the names in lists.

**Fix.** The import fails if a list gives the key of a CT log in the base to another origin and another server.

**Cost.** It also fails for one log that has moved, or that the base names by hand and follows through a mirror. An entry with no `url` names no server, and passes as the same log.

**Tests.** `TestImportFailsIfAnotherServerHasTheKeyOfACTLogInTheBase` (cli).
