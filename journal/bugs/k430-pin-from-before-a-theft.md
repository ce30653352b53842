# K430: a true pin from before a theft freed no auditor

**Found by** an independent test of [K235's fix](k235-hashes-between-keys.md), which caused it. It was never released.

**How it showed.** Auditors had cosigned a thief's head. The keeper replaced the key, and pinned a true checkpoint from before the fork. Restarted, they stayed on the thief's tip. Once another auditor had joined, none was ready.

**Cause.** A tip under a former key was kept if it extended the pin, as a thief's does.

**Fix.** A mirror stores the pin under which it took its tip. Any other pin overrules a tip under a former key, as it overrules a pledge. A mirror that only a pin binds takes no later tip under a former key from another auditor, which may not have restarted yet. The `problem` about a conflict under a removed key names the pin as a remedy.

**What was rejected.** Letting every pin overrule. An old pin and an honest change of keys would then set hashes aside for nothing.

**Cost.** One small record for each pinned log. A new auditor is unready while a pinned log is dark between two keys. Speed was not measured.

**Limit.** Without a new pin, auditors stay on the thief's tip, and a joiner makes them [wait](k236-unlinked-hashes.md) until there is one.

**Tests.** `TestAPinFromBeforeATheftFreesAuditorsThatRestartInTurn`, and the old pin in `TestHashesOutliveAKeyThatIsReplacedWhileItsLogIsDown` (sim).
