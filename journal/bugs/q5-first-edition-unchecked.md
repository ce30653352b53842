# Q5: a new keeper's first edition skipped the check on removals

**Found by** an independent test of the operator's tools.

**How it showed.** After a hand-over, `sign` let three auditors go at once, and 37 of 200 sampled old heads were lost.

**Cause.** `sign` compares with the last edition in its folder, and a new keeper's folder has none.

**Fix.** `directory handover` puts the last edition's salt and nodes into the source as comments, and the first `sign` checks against those. They are not signed.
That first `sign` still lists no changes. After a lost key, or a hand-over by an earlier release, there are no such comments; the docs now say to change nothing else in that edition.

**Cost.** A comment for each node, which the keeper may delete after the first edition.

**Test.** `TestANewKeepersFirstEditionIsCheckedLikeAnyOther` (nodedir).
