# K840: the checker took a provisional verdict where a final one was due

**Found by** two readers of the fix for [K83](k83-led-onto-a-fork.md), which caused it.

**How it showed.** By reading. A product that said `linked` and `contested` of every head would have passed the rule on verdicts.

**Cause.** When provisional verdicts got their own words, the checker took them for the final ones.

**Fix.** The record now says when each cosigned head was served. An auditor may give a provisional verdict only above the head that it had cosigned 10 s before, and only for a log with a url.
A fork or tag that came after that cosignature gets no such time. A pause or a lost disk in between excuses the auditor. The observer records a provisional verdict each time that it sees one, so the last sweep shows one that never ended.

**What was weighed.** Demanding a gap in the auditor's cosignatures as proof of a stall. An outlook outlasts the stall that began it, and cosignatures can grow while polls stand still, so that could fail a correct run.

**Limits.** No scenario has a log whose checkpoint stands still while it proves newer heads, and none that was run showed a provisional verdict. So the accepting side is tested only on made-up records.

**Tests.** `TestAVerdictIsProvisionalOnlyAboveWhatItsAuditorHasCosigned` (check), `TestTheSweepRecordsAVerdictThatIsStillProvisional` (observe).
