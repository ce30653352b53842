# K17: a witness dropped a fork that it was sent

**Found by** an independent test of the witness.

**How it showed.** The loser of two calls from one size got 409, and so did a log that had gone back. With the log's url dark, a fork with its proof got 422 and stayed unresolved.

**Cause.** The answer came before the proof was read, and a failed proof was compared only with the mirror.

**Fix.** Every call with a valid head that gets no cosignature goes to `Judge.Refused`, whatever the status. Unless the mirror has the head, it goes to every auditor. If the proof holds from any old root, it is compared as in [K16](k16-two-witnessed-histories.md). A refused call never moves the branch: the log's next proof might not pass through its head.

**Cost.** A refused call costs a synced write, four at a time. Anyone can so make an old head public at all auditors until its home clears it; unmeasured.

**Tests.** `TestARefusedCallStillShowsItsFork`, `TestAHeadThatWasRefusedFirstIsStillFollowedByAll` (witness).
