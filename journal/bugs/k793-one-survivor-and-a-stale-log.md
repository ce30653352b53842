# K793: auditors that replaced two dead ones were ready without the survivor's later hashes

**Fixed. Found by** an independent test of the core, on real processes.

**How it showed.** A log served an older checkpoint. Two of three auditors died and were replaced. The new ones were ready at that checkpoint, so when the survivor's disk went too, the later folded heads were lost.

**Cause.** One auditor's larger tip looks just like [a lie to that one](k83-led-onto-a-fork.md#k130-the-new-auditors-exemption), so it is not taken. And readiness waited for a larger tip only at a leaver (K512).

**Fix.** Each mirror stores its size whenever an auditor's key leaves the directory (mirror/outlived.go). The others wait for that size as for a leaver's tip, and `problem` names the log.

**Not taken.** To wait for any larger tip would let one lying answer keep every new auditor unready. The survivor's cosignature shows nothing, since a misled auditor gives one too. A relay's pollen would, but it may bear only removed keys.

**Cost.** The hashes are not copied: they have one holder until the log catches up, goes dark or is retired, and the auditors are unready meanwhile. An auditor on a longer fork holds up a removal in the same way, until the fork is proven. One small record for each log, and one call for each tip that is ahead.

**Not covered.** A removal that an auditor first sees in the start that upgrades its store.

**Test.** `TestAuditorsThatReplaceTwoDeadOnesAreReadyOnlyWithTheSurvivorsHashes` (sim).

An independent test found that a `rekey` with an overlap counted as a removal, and held up a later new disk while a url lagged. It no longer counts. `TestANewKeyCountsAsARemovalOnlyWithoutAnOverlap` (mirror) checks this.
