# H10: one lying answer to one poll put every auditor on a fork

**Found by** an independent test of the latest fixes, with real processes. No release had it.

**How it showed.** A log with `poll = "20s"` showed a fork to one poll of one of five auditors, and was honest ever after. All five tips moved to the fork, and it became the pollen for good. The fork was reported, but a client that held it was told "proven" and let it go, and a client with the true head was told that it conflicts.

**Cause.** The fix for [B11](b11-slow-poll-pollen.md) moved an auditor's tip to a head that another had polled, with that one's hashes. The auditor then cosigned a head that the log had never shown to it, so a quorum of lines rested on one answer. That fix had counted this as a cost, and its test checked only that the fork is found.

**Fix.** B11's fix is undone. As in earlier releases, an auditor still follows the others on a log that it has failed to poll for five intervals.

**Since then.** B11 has another fix. An auditor cosigns unasked only as far as its own polls have come, wherever its tip is ([K75](k75-heads-above-the-tip.md)). A dark log and restarts [still spread such a fork](k83-led-onto-a-fork.md#two-more-ways-for-one-lying-poll-to-spread) after that.

A relay that followed the one misled auditor stayed on the fork, and its pollen stood still. It now starts again at a conflicting head that has a quorum, once its own branch has had none for six polls.
If the fork stays shorter than the true log, the relay sees no conflict. It then has the true pollen, but keeps the forked mirror (K131).
A true head there had no proof after ten minutes, with or without tiles: `TestARelayThatFollowedAShortForkProvesNewerHeads` (sim) is expected to fail.
The auditors' hashes still fit the shared part of the tree, so the relay never counts as stuck. Starting again at any pollen that the mirror cannot reach was not tried, since it risks the changes of branch below.

Those six polls count from when the relay asks as many auditors as it ever will. At first they did not. With eight auditors split evenly and a quorum of three, a relay then left a branch that had a quorum,
changed branch three times in 100 s, and its pollen lagged by 86 s, against 27 s at d59e502. Changing its source sooner was the wrong guess, and changed nothing. The cost is a later return in networks of over five auditors.
Test: `TestARelayKeepsItsBranchWhileBothSidesOfAForkHaveAQuorum` (sim).

**Test.** `TestABranchShownToOneAuditorDoesNotBecomeThePollenOfASlowlyPolledLog` (sim).
