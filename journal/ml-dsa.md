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

No size bound refuses such a head. With 200 for 10 s and then 20, every promise held, and the worst exposure was 18.5 s.

## Why 200 fails on two cores

The scenario was first written with 200 hand-ins a second, and has 50. At 200 the nodes spend 7.5 ms on a hand-in and the rig 1.5, so with the liar both cores are full.
Each hand-in moves about 170 KB between nodes, and writes 360 KB. These runs of the whole scenario had two cores of a busy machine, and stores on its disk.

| Rig | Runs | Worst exposure of each that passed | The others |
|---|---|---|---|
| before its search was mended | 4 | 5.4, 9.3, 12.5 and 22 s | |
| after | 9 | 6.3, 7.4, 9.8, 10, 14 and 25 s | One left four forks undecided. In one, the attacked relay named no forger. One was ended while a head had waited 93 s. |

The load goes on while a run settles. A run that falls behind loses leases, and its relays reach 400 MiB, well over their 256. At 280 the one run failed too.

| Found | Change | Gain |
|---|---|---|
| The rig compared each head on a disk with every forgery that ended alike. | One look-up | From 43 s of CPU to 2, after the nodes have stopped |
| A checkpoint's blank line was sought backward, through the signature. | Forward | That search was 1.7% of the nodes' CPU. The cost line shows no gain. |
| Parcels that waited for a sync kept each outgrown buffer of the reel alive: 47 MB of an overloaded relay's heap of 167. | They move with the buffer. | In the test, 0.6 MB had kept 3.2 MB alive. The runs above lack this change. |

With all three changes and three cores, four runs of four passed at 200, with worst exposures of 4.4 to 7.8 s.

At 1cbeb2b6 it still **fails** on two cores of a busy machine, here with ten minutes to settle (K196). The cores were full from the start, and the clients went on throughout.
All 16 acknowledged forks came out, the last after 344 s. One old fork got `retry` and never did. The backlog stayed near 9,000 heads, and from the fourth minute relays acknowledged almost nothing.
They reached 296 MiB, and four did not stop in time. The attacked relay named no forger.

The rest of the profile is flat. Of two cores, the stores take 15%, peers' frames 10%, and verifying ML-DSA 6%.
Not tried: a custodian still has a waiting parcel four times, in its frame, decoded, joined to its share, and in the reel.

`cost/ml-dsa.toml` has no figure. With its 72 nodes on three cores, at 100 hand-ins a second, it was ended after twelve minutes without a report. Unit tests shared the cores for ten of those.

A parcel is padded to 2 KB and then to powers of two, so its holder can tell one without any ML-DSA head from one that may have some.
