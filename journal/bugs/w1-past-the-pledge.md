# W1: a restored auditor followed another past its own pledge, onto a fork

**Found by** reading the fix for [K24](k24-branch-after-a-lost-disk.md), and shown in the simulation.

**How it showed.** An auditor came back from a backup, while another had witnessed a fork of a log without a url. It took that fork for its branch, against the head that it had cosigned.

**Cause.** Only the poller went by the pledge. Other auditors' tips and witness proofs moved the tip freely.

**Fix.** Until the pledges are read, neither moves it. While the pledged head is ahead of the tip, only hashes that give that head's root do, and the auditor asks its peers for those. A sole auditor is exempt: all its proofs are its own.

**Cost.** After a start, such a branch can lag by ten seconds. If no peer has the pledged size, it waits for the log's next witness call.

**Tests.** `TestARestoredAuditorFollowsNoOtherPastItsPledgeOntoAFork`, `TestARestoredAuditorFollowsOthersThroughItsPledge` (sim).
