# K482: an upgraded store takes an old pin for a new one

**Found by** an independent test of [K430's fix](k430-pin-from-before-a-theft.md), which caused it.

**How it shows.** A pinned log's key had been replaced, and the log had signed nothing under the new one. At the upgrade, every auditor set its true tip aside, and was unready until the log signed again. The earlier program dropped such a tip too, but was ready.

**Cause.** Stores before format 5 do not say under which pin the tip was taken, so any pin counts as new.

**What was rejected.** Taking the present pin for the old one. A pin against a thief would then free no upgraded auditor. The pledge names the pin of its time, but arrives after the mirror has loaded.

**Test.** `TestAnOldPinOverrulesNoTipOfAnUpgradedStore` (sim) shows it.

**Fix.** Such a tip is set aside, but stays stored. If the pledge then shows that the pin is old, and [is on that branch](k633-backup-with-a-thiefs-tip.md), the mirror finishes loading it. The test also has a new pin, which still overrules.

**Cost.** The tip shows only once the pledge is read.

**What is left.** If the pledge is ahead of such a tip, as in a backup, the tip stays aside until the log signs under its new key. Without the log, nothing on that disk tells it from [a thief's](k633-backup-with-a-thiefs-tip.md). The pledge's lineage could, if it has the tip's size; that was not tried. Expected to fail: `TestAnOldPinOverrulesNoTipOfAnUpgradedBackup` (sim).
