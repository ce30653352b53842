# F18: an honest head that is open when its key is dropped stays unresolved

**Found by** an independent test of the fix for [D10](d10-open-under-a-former-key.md). Release e42b60d has it too. **Fixed.**

**How it showed.** An honest old head was handed in while its log was down. The log's key was replaced and the old one dropped. After the log had returned, every auditor still counted one unresolved head. Nothing is lost, and no alert is raised.

**Cause.** Auditors asked the log only about heads that verify under a listed key. D10's fix closed the others only if the mirror had their roots already.

**Fix.** Auditors fetch the root of such a head's size too, and close the head if it is on the branch. A thief may have signed it, so a failed request never counts as withholding, and a head that is off the branch stays unresolved.

**Cost.** The requests for one root for each such head, repeated with growing pauses while the log does not answer.

**Test.** `TestAnHonestHeadThatIsOpenWhenItsKeyIsDroppedGetsItsVerdict` (sim).
