# K376: an edition from a keeper's backup removed twelve relays

**Found by** an independent test of the operator's tools. Twelve relays joined four. The keeper's folder was then restored from a backup, signed twice and pushed, with no warning. Five and six of twelve acknowledged forks reached no auditor.

**Cause.** `sign` judges the step from its folder's edition. `push` has the one in use, but counted only nodes that had moved, and none that were gone.

**Fix.** `push` makes `sign`'s check of removals, from the node's edition, and sends nothing if it cannot get that. This also catches several safe editions that are pushed as one.
The first fix made all of `sign`'s checks, which broke every `sign --force` with a plain `push`; three existing tests showed that. An independent test of it then found that one failed request turned the check off, and another that a differing salt did.

**Cost.** A removal or a new salt that needed `sign --force` needs `push --force`, as may an edition for a node that is several behind. Trusting the next serial would have spared that, but the second `sign` from the backup has the next serial too.
A file that is copied into a node's folder is still taken (K175), and `push` lets three auditors become fewer (Q11).

**Tests.** `TestAnEditionFromAnOldBackupIsNotPushedOverTheRelaysThatJoinedSince`, `TestPushSendsNothingThatItCouldNotCheck`, `TestAnotherSaltIsPushedOnlyByForce` (cli).
