# K236: successors said ready without the hashes of folded heads

**Found by** an independent test of the auditors' core, on real processes. It also suspected the partial copy, which a unit test confirmed.

**How it showed.** Auditors were replaced by the guide, while a log served heads but no proofs, or was dark and pinned. All said ready, and a rival of a folded head stayed unresolved.

**Causes.**
- A successor's branch shared no hash with the leaver's. Its refill gave up after 10 s, and reported success.
- A copy counted as whole if any one hash of it hung from the branch.
- A giver stopped waiting for a taker that had tried in vain.
- No auditor kept the root at the pin, without which a successor takes no branch.

**Fix.** Hashes are owed if heads may have been folded without the taker, the giver is leaving, or an edition has made the two neighbours. Those are waited for without a limit, until each older piece is on the branch. Both auditors are unready, and say why. Auditors fetch and keep the link to the pin.

The wait ends for a log that is proven to have forked, since two branches never link, and for one that the keeper removes. A [retired log](k434-last-tips-of-a-retired-log.md) need link only a part. Only the unlinked logs are tried again, ever more rarely.

**What failed.** The wait first had no end beside an auditor that an idle log had misled: its larger tree did not open the joiner's bare root. `TestANewAuditorTakesNoTipFromOneThatTheLogLiedTo` showed that. A tip that is not taken now opens the taker's own.

**Cost.** A log that links no tips now holds up a change of auditors, until it does or is removed. `home.hashes` has lost its field `Unable`. A pin costs each auditor one question to the log. Speed was not measured.

**Limits.** An auditor that stays does not wait for a silent one, which may be dead. Under a first edition with no folded head, a new disk still stops waiting for unlinked hashes after 10 s, and copies them when it can: a log must not keep a new network from getting ready.

**Tests.** `TestLeaversWaitUntilTheLogLinksTheirBranchToTheSuccessors`, `TestSuccessorsTakeTheHashesOfADarkLogWithAPin` (sim), `TestCrumbsThatHangOnlyInPartAreNotRefilled` (mirror). `TestSuccessorsGetReadyWhileALogGrowsFast` (sim) shows that the copying ends.
