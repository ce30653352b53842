# D9: an honest log that was removed and listed again was reported as tagging

**Found by** an independent test of the fix for [I6](i6-disks-while-unlisted.md), which had caused it. No release has it. **Fixed.**

**How it showed.** A CT log with a budget of 36,000 signed 151 heads. It was removed, an auditor got a new disk, and it was listed again. Every node called it over its budget, and relays refused its old heads.

**Cause.** The directory names a removed log's keys, but not its budget. The new disk held the restored heads to the default of 120, and reported the excess once the log was back.

**Fix.** A removed log has no budget. Its heads are still counted, and meet its own once it is listed. This costs nothing.

**Test.** `TestALogThatIsListedAgainIsNotHeldToTheDefaultBudget` (sim).
