# K24: an auditor on an empty disk took a client's head for its branch

**Found by** an independent test of the auditor (`auditor/adopt`, `adopt-fork`, `adopt-folded`, `record/witness-branch`).

**How it showed.** The auditor called the head that it had cosigned `conflicting` and the fork `consistent`, for good. So did one that was lied to at its first poll.

**Cause.** The first head to arrive began the branch. In a copy of another auditor's records, that is the smallest.

**Fix.** A mirror without a tip waits until the pledges are read, or until the auditor has caught up and they cannot be. It begins at the pledged head. A log that is not polled and has no pledge takes the tip of other auditors, and only failing that a public head. On an old disk the poller must go through the pledged head. A head that becomes consistent gives its witness proof to the mirror, so verdicts spread back from the tip.

**What failed.** Three of the four scripts passed after the redesign, with the cause still there. Changing branch afterwards was ruled out: every stored verdict would have to be taken back.

**Cost.** An auditor on an empty disk polls no log while it reaches neither its keepers nor enough peers to catch up. Any other start delays the first poll until the keepers answer, by 3 s at most. An auditor that has never cosigned a log still believes its first poll, and so does one whose keepers are away just then; the fork is then reported as one between auditors.

**Tests.** `TestAnAuditorOnAnEmptyDiskTakesNoClientsHeadForItsBranch`, `TestALieAtTheFirstPollAfterALostDiskIsTheFork`, `TestALieAtTheFirstPollAfterARestoreIsTheFork` (sim).
