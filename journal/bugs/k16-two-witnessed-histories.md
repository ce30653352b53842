# K16: two witnessed histories were not reported

**Found by** an independent test of the auditor (`auditor/split`).

**How it showed.** A log without a url had two groups of auditors cosign two histories, never at the same size. No fork was reported, though their first two proofs showed it.

**Cause.** A proof was compared with the mirror only at its old size, where the histories agreed.

**Fix.** A proof gives the root at the end of each of its subtrees (`Bridge.Prefixes`). Each is compared with the mirror, and with the proofs of the next 32 public heads (`judge/witnessed.go`). An auditor does that for its own calls and for the proofs that others publish. A proof is now also published if its head was public first, or if the log's tiles do not come.

**What failed.** The script passed after the redesign, with no fix. Its histories differ in one entry, so they probably came to share a subtree that gave the mirror the missing root. With histories that differ in every later entry, the bug was still there.

**Cost.** One scan of up to 32 records for each witnessed head, only while the log has unresolved heads; unmeasured.

**Tests.** `TestTwoWitnessedHistoriesAreAForkThoughTheyShareNoSize` (witness).
