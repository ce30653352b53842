# I8: after a log was removed, auditors that joined stayed unready

**Found by** an independent test of the operator's tools, on real processes.

**How it showed.** The keeper removed a log, and later added two auditors to three. Both failed `/readyz`, and said that single auditors had the last copies of that log, while all three had them.

**Cause.** The first guard against [I6](i6-disks-while-unlisted.md) counts only an arc's homes under the new directory. An arc with two joiners has one old home.

**Fix.** With [former keys](y5-unlisted-deposits.md) the joiners get those copies, so none is withheld.

**Limit.** A log that an earlier release's `sign` removed has no former key, and the wait remains. Listing it again for one edition ends that for good.
Counting every auditor that has copies of an arc was rejected: a stand-in with a few strays would pass for a second holder.

**Cost.** None beyond that of I6.

**Test.** `TestAuditorsThatJoinAfterALogWasRemovedGetReady` (sim).
