# K74: `logs import` guessed a log's API

**Fixed. Found by** an independent test with mock logs.

| Guess | Harm |
|---|---|
| An entry of `ctlogs` serves RFC 6962 | A log with only tiles was never followed, its fork was missed, and it was reported as withholding. |
| Ed25519 means Rekor v2, and any other key v1 | A v2 log with ECDSA or RSA was left out with wrong advice, and a v1 log with Ed25519 was listed wrongly. |
| A bare ECDSA or RSA key is a CT log's | Even a logs file written by hand gave `unknown-key`, as did `verify --key`. |
| JSON with `operators` is a CT list | A list of Merkle Tree Certificate issuers gave nothing, in silence. |

**Options for the API.**

| Option | Outcome |
|---|---|
| Let auditors try every API at each poll | Needs no keeper, but whether a log has tiles decides its mirror and what it learns. The log could choose that for each auditor. |
| Make the user name each API | Right, but the origins of Rekor v1 are in no list either. |
| Ask each log once, at import | Chosen. A route counts only if its head verifies under the listed key. The head also gives the origin, and v1's shards. |

A log can sign any origin, so it cannot take that of another entry, and keys are joined by address, never by the origin that a log claims.
A silent log keeps the API that its list states, or gets no `url`: its heads are then still compared, and it is not blamed. Sigstore's public logs are in a table, and are not asked.

**Keys.** A bare key now counts for each way in which its algorithm signs, and the signature line's key ID picks one. A CT message starts with a zero byte and no origin does, so no signature serves for both.
The IDs follow `pkg/note/note.go` of sigstore/rekor-tiles and `pkg/util/signed_note.go` of sigstore/rekor. No head of a real Rekor with RSA, P-384 or P-521 was at hand, so those curves take both SHA-256 and their own hash.
Early Rekor v1 verified RSA with PSS, which we do not take.

**Silence.** An unusable second key of a log was dropped without a word, and so was everything that `--logs LIST` left out. Both are named now, as is any list of objects that the reader does not know.
Issuers of Merkle Tree Certificates are named and not followed: their list has only the hashes of their keys.

**Checksum databases.** All share one origin, so `logs` advised `--update`, and a logs file advised `keys`. Either would make two honest logs prove a fork. They are now told apart by their keys' names, and never joined.
For any other entry that shares no key with the known log, the advice says that it may be another log.

**What asking broke at first,** found by an independent test with mock logs:

| Fault | Fix |
|---|---|
| A log could claim the origin of a log in a later list, and take its place. With `--update` its key joined that log's, also in `--base`, so it could forge that log's forks. | An origin that a list states wins over one that a log claims, unless they share a key or a server. |
| `pollinate --logs trusted_root.json` exited 0 while a private log was down, since the log then had no `url`. | It exits 1, as before. |
| It passed over a log that took more than 5 s, though a fetch gets 20. | 20 s for all routes together. |
| A log that answered with another origin made the user's own heads `unknown-key`. | Outside `import`, the listed origin stays known too. |

A log can still claim an origin that nobody has listed, and `import` prints it.

**Cost.** `import` contacts logs: up to three routes and 20 s each, 64 logs at once. A bad signature on P-384 or P-521 costs two checks.

**Tests.** `logs_import_test.go`, `pollinate_list_test.go` (internal/command/cli); `TestAnUnusableKeyIsRefusedByItsAlgorithm` (head); `TestBothClientsOpenRekorsHeadsUnderEveryKindOfKey` (test/clients); `TestAForkOfAnImportedLogWithOnlyTilesIsProven` (test/e2e).
