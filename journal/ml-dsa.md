# ML-DSA-44

tlog-checkpoint recommends it, Rekor v2 and mtc-tlog use it, and we refused it. A head grows from about 200 bytes to 3.3 KB.

## Choices

| Question | Options | Chosen |
|---|---|---|
| Extension lines are not signed | Refuse them, as Rekor does; keep them; drop them | Drop. transparency-dev/formats takes them, so refusing would let a log hide a fork, and keeping would let anyone mark a head. |
| Is the signed time part of the identity? | Yes, as with CT; no | Yes. A log that tags by time then uses up its budget. |
| Go's verifier | Go 1.26 exports none; CIRCL; filippo.io/mldsa | CIRCL, which the module already has. It is the public packages' one exception to the standard library's cryptography. |
| JavaScript's | WebCrypto in Node 20 has none; a dependency; our own | Our own, in 160 lines. It only verifies, so it handles no secret. |
| The checker's | CIRCL; its own | Its own. The first try used CIRCL, and the test of the checker's independence refused it. |
| An auditor's key | A second file, listed in the directory; a hash of the node's seed | The hash. Listing costs 1.8 KB for each auditor, and a quorum of three in pollen 10 KB for each log in each answer. So only witness answers carry it, and clients' quorums stay Ed25519. |

## Checks

- The JavaScript verifier agrees with all 173 vectors without a context in Project Wycheproof's `mldsa_44_verify_test.json` (C2SP/wycheproof, cb2308f). That was one run; the vectors are not in the tree. It takes 1.4 ms for a signature in Node 20.
- A Tessera log that signs with transparency-dev/formats v0.1.1 is followed, its fork is proven, and that library verifies our cosignature. Rekor v2's signer needs `crypto/mldsa`, so we only read it.
- `Logs.Open` takes 47 µs, against 78 µs with the standard library's Ed25519 (`go test ./head -bench Open`, one run).

## Load

Eight relays, three auditors, four logs and the rig shared two cores of a busy machine, with their stores in memory. Each row is one run.

| Keys | Road | Hand-ins a second | Median acknowledgement | Worst exposure | Bytes to and from a client, for each hand-in | Result |
|---|---|---|---|---|---|---|
| Ed25519 | hop | 200 | 19 ms | 4.9 s | 11 KB | All five promises hold. |
| ML-DSA | hop | 50 | 10 ms | 6.1 s | 51 KB | Passes. |
| ML-DSA | hop | 200 | 1.1 s | over 69 s | 88 KB | Fails the deadline of 20 s. |
| ML-DSA | flow | 200 | 3.5 s | over 20 s | 40 KB | Fails likewise. |
| ML-DSA, with floods and a power cut | hop | 200 | about 2 s | over 172 s | | Undecided when we ended it. The attacked relay named no forger, and one relay did not stop in time. |
| the same, with half the flood of old heads | hop | 50 | 15 ms | 7.7 s | 52 KB | Passes. |
| the same | flow | 50 | 18 ms | 6.6 s | 54 KB | Passes. This is `scenarios/two-cores/ml-dsa.toml`. |

No size bound refuses such a head. But two cores do not carry 200 hand-ins a second of them, so the scenario has 50; it was first written with 200.
The profile at 200 is flat: signatures take 4% of the time and system calls 13%. That points at the bytes, which is a guess. With 200 for 10 s and then 20, every promise holds, and the worst exposure is 18.5 s.

A parcel is padded to 2 KB and then to powers of two, so its holder can tell one without any ML-DSA head from one that may have some.
