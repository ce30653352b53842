# K234: swapping a log's keys deleted its evidence, and made honest nodes ban each other

**Found by** an independent test of the auditors' core.

**How it showed.** A log signed with a note key and a cosigning key, and an edition swapped `key` and `keys`. After a restart no node had its proven fork.
Restarted in turn, or with one new disk, nodes cut each other off as forgers.

**Cause.** Each kind of key signs another message, and the first listed key's message was the head's identity. Evidence under another name counted as damaged, and a peer's record as forged.
ML-DSA keys had the same effect, and so had dropping the first key.

**Fix.** Keys have a fixed order, in Go and JavaScript. That leaves two ways to a second name: the key that named a head is dropped or listed again, or an earlier release named it.

- Evidence stays under the key that it has, with all its signatures.
- A home's record keeps its name, which any of its verified signatures may give.
- A public head moves to its present name, in one write with the judge's notes. If it conflicts it is accused again, which brings back evidence that a584703 deleted.
- A peer's entry with several signatures is taken under the receiver's own name for it. Its log and size must still match.
- Stamps and almanac pages count with their lines in any order.

**What was rejected.** An identity of the text alone needs no second name, but hides tags in signed times and renames every CT head.
Letting a head carry its stored name would have put several names for one head into memory.

**What failed.** After a drop, `/v1/heads` showed a home's copy as `unresolved` beside the `conflicting` public head. It now leaves out such a copy.

**Cost.** The protocol is `treepollen/4` and the store has format 5, since a584703 would ban upgraded peers and delete their evidence. The lines of a head with two signatures may change places.
At each start and edition, a node reads the public heads of each log with several keys, with no signature check; that is not measured.
A home may keep one checkpoint under two names. A key that is dropped and listed again can give one fork a second piece. A page with lines in the old order answers for none of those heads, so they go up.

**Tests.** `TestNoOrderOfKeysOrLinesChangesAHead` (head), `TestNoChangeOfALogsKeysLosesAHeadOrMakesAForger` (sim), `TestAnUpgradeKeepsWhatTheReleaseNamedByItsFirstKey` (e2e, from a584703). `TestAClientOfEachReleaseKeepsAHeadWithTwoSignatures` (e2e) guards client states.
