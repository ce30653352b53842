# E12: an auditor that had missed an edition stayed unready while two far ones were dead

**Found by** an independent test of the fix of [O1](o1-a-home-misses-an-edition.md), on real processes. No release has it.

**How it showed.** One of twelve auditors was down during a change of auditors. Across the ring, two neighbours of another died, and that one restarted.
The first returned, and was not ready after 90 s, with no `problem`.

**Cause.** The restarted auditor had yet to take the returning one's hashes. Its restoring asked only its neighbours, and left the rest until its end, which does not come while both other homes of an arc are silent.
So it answered neither "done" nor "unable", and was waited for.

**Fix** (`givers` in `home/restore.go`). A restoring also asks those whose hashes are untaken.

**Cost.** While one of those is dead, a restoring takes 3 s, which `/readyz` waited for that auditor already.

**Test.** `TestAnAuditorThatMissedAnEditionGetsReadyThoughTwoFarOnesAreDead` (sim).
