# B10: a forked log could switch off its warning with one more head

**Found by** an independent test of the clients.

**How it showed.** After an ordinary fork, the log signed one more forked head: a CT head with SHA-224, or a note with a tab, short or of 180 KB.
New users of Go clients of 83d7ee1 and f14c0f3 then got no warning. Those of JavaScript got none for the first and the last.
A JavaScript victim of an ordinary fork got no `ForkError` while the log's newest public head had SHA-224.

**Cause.** `/v1/forks?brief=1` gave the newest piece that the node could verify, since [L3](l3-stale-brief.md), and the log chooses that piece.
Also, JavaScript's `toBase64` spread its bytes into arguments, and a long head overflowed the stack. `AccuseAt` set a fork against the newest public head, regular or not.

**Fix.** A piece with an irregular or outsized head is given only if no other verifies. The ledger notes that as it takes or loads a piece,
so a log cannot make it verify thousands for each choice. `toBase64` spreads nothing. `AccuseAt` tries regular heads first.

**The rest.** A log that signed only with SHA-224 still raised no warning in JavaScript, since WebCrypto lacks that hash. `sha224.js` now has it.
For RSA it encodes the digest and compares. For ECDSA it multiplies the key and `s` by the ratio of the two digests, and WebCrypto verifies under SHA-256.

**What is left.** Programs of earlier releases choose and verify as before.

**Cost.** A client that pins only a log's new key cannot verify an ordinary piece under a former key that is still listed, which now goes before an irregular one under the new key.

**Tests.** `TestALaterPieceThatSomeClientsCannotVerifyHidesNoOther` (ledger), `TestJavaScriptVerifiesEvidenceWithALongIrregularHead` (test/clients),
`TestJavaScriptVerifiesEvidenceWhoseHeadHasSHA224` (test/clients), `TestEvidenceSetsAForkAgainstARegularHeadIfThereIsOne` (sim).
