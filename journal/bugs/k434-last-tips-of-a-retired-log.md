# K434: once a busy log had shut down, no new auditor or disk got ready

**Found by** an independent test of [K236's fix](k236-unlinked-hashes.md), which caused it. It was never released.

**How it showed.** Busy RFC 6962 logs ended, and were retired. After a join or a new disk, auditors stayed unready until the logs were removed.

**Cause.** Each auditor's last poll had seen another size. The refill waited for the log to link those tips, which it never would.

**Fix.** For a retired log, an auditor takes all that hangs from its branch, and waits 10 s for the rest. It still waits without a limit if it has no branch, or if nothing of an answer hangs from it. The `problem` names `retired` as the remedy.

**What is left.** A successor has the last hashes of one auditor only. No fix can put the others' on its branch: the log never linked those tips, so they may be forks of each other. It would take a mirror with several branches, which was not tried.
A simulation gave three auditors new disks and then successors. In two of three runs one last tip's root was at no auditor, but a rival of each tip was still proven in all three. The loss of a client's folded head among those last hashes is known by reading only.

**Cost.** A log that is down and not retired still holds up a change of auditors.

**Tests.** `TestAuditorsAreReplacedAfterABusyLogHasRetired` (sim), with an expected failure for what is left.
