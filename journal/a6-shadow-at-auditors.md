# A6: a head under a removed key hid the same fork under the listed key

**Found by** an independent test of clients' requests against the promises.

**How it showed.** A fork was proven, and the log's key replaced. The victim handed in the same tree under the new key, and got `durable`. No auditor had evidence.

**Cause.** The keys of heads, copies and evidence leave out the signature, and a key that was held counted as done. [K12](k12-removed-key.md) had mended only
the relay's mix and custody, and K47 only polled heads.

**Fix.** One rule, `entry.Outdates`: a stored head that no listed key verifies gives way to the same head under a listed key. It holds for public heads, open or closed,
for homes' copies, and for a relay's settled heads. The head is then judged as a new one. Evidence gives way likewise, and keeps its date. The store replaces a record in one write,
where the rule for polled heads removed it first. A snapshot fetches again the evidence that a node holds and cannot verify. Deposits had the rule already.

**What is left.** A node keeps one signature of a head. If the same head is handed in under both keys while both are listed, and the first key is dropped later, it must be handed in again.
Keeping both was not tried, since it needs another format for heads in every store.
Homes compare copies by name, so a home that was down when its copy was replaced keeps the old one. A relay that missed the block with a new piece gets it with its next snapshot.

**Cost.** One more store look-up for each public head. The piece under the removed key is gone once it is replaced, even if that key is listed again.
Nodes of earlier releases keep their old piece.

**Tests.** `TestAHeadUnderARemovedKeyHidesNoForkUnderTheListedOne` (sim), `TestACopyUnderAListedKeyReplacesOneUnderAFormerKey` (home). Expected to fail: `TestAForkHandedInUnderTwoListedKeysOutlivesTheFirst` (sim).
