# D10: honest heads under a former key stayed unresolved on a new disk

**Found by** an independent test of the fix for [I6](i6-disks-while-unlisted.md), which had caused it. No release has it. **Fixed.**

**How it showed.** A log was removed, an auditor got a new disk, and the log was listed with a new key only. That auditor counted every restored head as unresolved, for good, and never folded one.

**Cause.** Restored heads wait open until their log is back, and only heads that verify under a listed key were judged.

**Fix.** An open head whose tree is on the branch is closed as consistent, whoever signed it. This costs nothing.

**Test.** `TestHonestHeadsUnderAFormerKeyDoNotStayUnresolvedOnANewDisk` (sim).
