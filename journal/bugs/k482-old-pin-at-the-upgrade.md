# K482: an upgraded store takes an old pin for a new one

**Found by** an independent test of [K430's fix](k430-pin-from-before-a-theft.md), which caused it.

**How it shows.** A pinned log's key had been replaced, and the log had signed nothing under the new one. At the upgrade, every auditor set its true tip aside, and was unready until the log signed again. The earlier program dropped such a tip too, but was ready.

**Cause.** Stores before format 5 do not say under which pin the tip was taken, so any pin counts as new.

**What was rejected.** Taking the present pin for the old one. A pin against a thief would then free no upgraded auditor. The pledge names the pin of its time, but arrives after the mirror has loaded.

**Test.** `TestAnOldPinOverrulesNoTipOfAnUpgradedStore` (sim) shows it.

**Fix.** Such a tip is set aside, but stays stored. If the pledge then shows that the pin is old, and [is on that branch](k633-backup-with-a-thiefs-tip.md), the mirror finishes loading it. The test also has a new pin, which still overrules.

**Cost.** The tip shows only once the pledge is read.

**A backup.** If the pledge is ahead of such a tip, the tip is restored once the pledge's lineage or a relay's hashes [link the two](k378-backup-while-dark.md). [A thief's tip](k633-backup-with-a-thiefs-tip.md) has no such link.
The lineage alone, the first try, only served a backup that was one pledge behind.

**The real store.** That passed in simulation and failed with a store of a584703, which keeps no link to a pin from before its mirror began. The first fix had the same gap.
A tip is now kept for the pledge unless its branch is known to conflict with the pin. That costs nothing in safety: a pledge that the pin does not overrule binds the auditor anyway.

**Tests.** `TestAnOldPinOverrulesNoTipOfAnUpgradedBackup`, `TestAnOldPinOverrulesNoTipOfAStoreThatLacksItsLink` (sim).
