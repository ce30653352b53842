# H10: one lying answer to one poll put every auditor on a fork

**Found by** an independent test of the latest fixes, with real processes. No release had it.

**How it showed.** A log with `poll = "20s"` showed a fork to one poll of one of five auditors, and was honest ever after. All five tips moved to the fork, and it became the pollen for good. The fork was reported, but a client that held it was told "proven" and let it go, and a client with the true head was told that it conflicts.

**Cause.** The fix for [B11](b11-slow-poll-pollen.md) moved an auditor's tip to a head that another had polled, with that one's hashes. The auditor then cosigned a head that the log had never shown to it, so a quorum of lines rested on one answer. That fix had counted this as a cost, and its test checked only that the fork is found.

**Fix.** B11's fix is undone. As in earlier releases, an auditor still follows the others on a log that it has failed to poll for five intervals.

**Cost.** B11 is open again for a log without tiles. Its file tells of a safer fix that was tried and left out.

**Test.** `TestABranchShownToOneAuditorDoesNotBecomeThePollenOfASlowlyPolledLog` (sim).
