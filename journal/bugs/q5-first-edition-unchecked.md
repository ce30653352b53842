# Q5: a new keeper's first edition skipped the check on removals

**Found by** an independent test of the operator's tools.

**How it showed.** After a hand-over, `sign` let three auditors go at once, and 37 of 200 sampled old heads were lost.

**Cause.** `sign` compares with the last edition in its folder, and a new keeper's folder has none.

**Fix.** `directory handover` puts the last edition's salt and nodes into the source as comments, and the first `sign` checks against those. They are not signed.
That first `sign` still lists no changes.

After a lost key, or a hand-over by an earlier release, there are no such comments. The copied edition still has its `[places]` and `[shards]`, which name every node. So `sign` counts a placed name as removed if its entry is gone,
or has a new signature and no `old_key`.

**Limits.** An edition from before places has neither table. A key that is typed over, with no signed entry, looks like the old one. The docs still say to change nothing else in that edition.

**Cost.** A comment for each node, which the keeper may delete after the first edition.

**Tests.** `TestANewKeepersFirstEditionIsCheckedLikeAnyOther`, `TestTheFirstEditionAfterALostKeyIsCheckedLikeAnyOther` (nodedir). With an edition of a584703 and six auditors, the real program refused the six triples that hold a shard, and signed the other 14.
