# W3: one auditor called both sides of a fork consistent (partly fixed)

**Found by** an independent test of the witness.

**How it showed.** A log without a url led two auditors onto two branches, with proofs that shared no size past the fork. It then proved a victim's head to one. The other called that head `consistent`, and its own tip too.

**Cause.** While no fork was known, an auditor took another's proof to any tree that its mirror did not refute. But two branches can stand with no known fork.

**Fix.** For a log that nobody polls, such a proof counts only if it leads to a tree on this auditor's branch (`vouches` in `judge/publish.go`).

**What is left.** A polled log can do the same, if it shows two auditors two histories and withholds every proof between them. The same rule for polled logs ends that, and passes the simulations. It is not in, since the auditors of a log without tiles know different sizes: honest old heads would probably show as unresolved, and the log be asked again. That was not measured.

**Cost.** An auditor that lacks older hashes of an unpolled log calls the homes' copies unresolved until it has them. No format changes.

**Tests.** `TestNoAuditorCallsBothSidesOfAnUnprovenForkConsistent` (sim). `TestACopyFromAnotherBranchOfAPolledLogIsNotConsistent` (judge) is expected to fail.
