# H10: one lying answer to one poll put every auditor on a fork

**Found by** an independent test of the latest fixes, with real processes. No release had it.

**How it showed.** A log with `poll = "20s"` showed a fork to one poll of one of five auditors, and was honest ever after. All five tips moved to the fork, and it became the pollen for good. The fork was reported, but a client that held it was told "proven" and let it go, and a client with the true head was told that it conflicts.

**Cause.** The fix for [B11](b11-slow-poll-pollen.md) moved an auditor's tip to a head that another had polled, with that one's hashes. The auditor then cosigned a head that the log had never shown to it, so a quorum of lines rested on one answer. That fix had counted this as a cost, and its test checked only that the fork is found.

**Fix.** B11's fix is undone. As in earlier releases, an auditor still follows the others on a log that it has failed to poll for five intervals.

**Since then.** B11 has another fix. An auditor cosigns unasked only as far as its own polls have come, wherever its tip is ([K75](k75-heads-above-the-tip.md)). A dark log and restarts [still spread such a fork](k83-led-onto-a-fork.md#two-more-ways-for-one-lying-poll-to-spread) after that.

A relay that followed the one misled auditor stayed on the fork, and its pollen stood still. It now starts again at a conflicting head that has a quorum, once its own branch has had none for six polls.

**K131.** If the fork stayed shorter than the true log, the relay saw no conflict. It had the true pollen but kept the forked mirror, and a true head had no proof after ten minutes.
It never counted as stuck, since the misled auditor agreed with it at each turn. It now starts again at a pollen that its mirror has not reached for six polls and a `grace`, and only if the log has a proven fork, so a slow relay of an honest log never does.
Waiting for a tip that stands still was rejected by reading: a fork that keeps growing behind the true log would never be left. The cost is over a minute without proofs at that relay. Test: `TestARelayThatFollowedAShortForkProvesNewerHeads` (sim).

Those six polls count from when the relay asks as many auditors as it ever will. At first they did not. With eight auditors split evenly and a quorum of three, a relay then left a branch that had a quorum,
changed branch three times in 100 s, and its pollen lagged by 86 s, against 27 s at d59e502. Changing its source sooner was the wrong guess, and changed nothing. The cost is a later return in networks of over five auditors.
Test: `TestARelayKeepsItsBranchWhileBothSidesOfAForkHaveAQuorum` (sim).

**Test.** `TestABranchShownToOneAuditorDoesNotBecomeThePollenOfASlowlyPolledLog` (sim).

**Two suspicions that did not hold.** In the first test, an RFC 6962 victim had no verdict after 8 s, and once two forked heads were unresolved at some auditors. A fork that extends an idle log conflicts with nothing until an auditor's own poll passes it.
With `poll = "20s"` and the lie told to the heads' first home, every other auditor called both conflicting 20 s after the log grew, or 25 s without tiles: `TestForkedHeadsGetTheirVerdictsAfterOneLyingPoll` (sim).
