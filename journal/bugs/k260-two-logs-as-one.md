# K260: import joined two logs, and auditors reported a fork

**Found by** an independent test of the connectors. A trusted root had two `ctlogs` at one `baseUrl`: an expired key, and a new key with a new tree. An honest head of the old log gave evidence that `verify` accepted.

**Cause.** `addSigstore` took all keys at one address for one log's. `--update` could do the same with any list. `TestSigstoresTrustedRoot` even asked for it, and now asks for the opposite.

**Fix.** An address goes to the key that is in service there. Each other CT key becomes a log of its own with no `url`, since RFC 6962 names a log by its key.
A further Rekor key is taken only for version 1, whose origin has the tree's ID, and is named in any case. No update gives a CT log a second key.

**Cost.** A Rekor v2 that did change its key over one tree needs the old key added by hand. A static-ct checkpoint of a former log at the address is refused for its unknown key.
A file that was joined must be mended by its keeper; importing onto it names the log.

**Tests.** `TestKeysThatShareAnAddressAreNotOneLog`, `TestNoUpdateGivesACTLogASecondKey` (loglist).
