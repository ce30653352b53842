# K514: a sole auditor's new disk lost roots between two keys of a log without a url

**Found by** an independent test of the operator's tools, on real processes.

**How it showed.** The key was replaced, and the auditor got a new disk before the log's next call. Roots of earlier cosigned heads never returned, and their rivals stayed `unresolved`.

**Causes.** Beside few auditors, each settled head's record should hold a proof that leads to a later head. But a head that got its record while it was the tip had the empty proof, and one proof was as good as another. And nothing followed such a chain: only public heads were judged again, and those of a former key do not come back. By reading, both also held under a listed key, after the window.

**Fix.** A proof that leads on replaces one made at the tip. A proof that hangs from nothing is followed up, from record to record, to one that does (`recall`). That happens when a head of its size needs a verdict.

**What failed.** Grafting a record's witness link in `closeIfOnBranch`. The records had no such links.

**Cost.** A record may be written once more. One recall may read up to 65,536 records; a longer chain is not followed. Empty proofs of heads that have left the window stay as they are.

**Tests.** `TestASoleAuditorsNewDiskRegainsRootsThatWereWitnessedUnderARemovedKey` (sim), which now hands in a rival of each size; `TestAProofThatLeadsOnReplacesOneAtTheTip` (home).
