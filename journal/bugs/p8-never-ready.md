# P8: intact auditors were never ready, and named no cause

**Found by** an independent test of the operator's tools.

**How it showed.** After a power cut, with one of four relays dead and one on an empty disk, one or two auditors gave 503 for good. `problem` was empty.

**Cause.** They needed more than half of the relays with intact disks, and an empty relay counts only once it has heard a ready auditor.

**Fix.** Half is enough, since it meets any majority. With fewer, the auditor cannot know, and `problem` names the silent peers.

**What was rejected.** Trusting the auditors' own disks: one may be a backup.

**Cost.** Five relays with two dead and one new still wait, until one returns or leaves the directory.

**Test.** `TestHalfOfTheRelaysDisksAreEnoughAndWithFewerTheAuditorNamesTheSilent` (feed).
