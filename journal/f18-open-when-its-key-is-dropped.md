# F18: an honest head that is open when its key is dropped stays unresolved

**Found by** an independent test of the fix for [D10](d10-open-under-a-former-key.md). Release e42b60d has it too. **Open.**

**How it showed.** An honest old head was handed in while its log was down. The log's key was replaced and the old one dropped. After the log had returned, every auditor still counted one unresolved head. Nothing is lost, and no alert is raised.

**Test.** `TestAnHonestHeadThatIsOpenWhenItsKeyIsDroppedGetsItsVerdict` (sim), expected to fail.
