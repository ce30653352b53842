# K190: two branches of a log without a url can both begin

**Open.** Known from the docs or the journal of a584703. No fix has been tried since.

With a pin, two first calls at one moment, to two auditors, are both cosigned if both extend it. Without one, a head that two of three auditors chose is forgotten if one is down and the other loses its disk, and a rival is cosigned.

**Cause.** A [pin](../pins-and-first-calls.md) replaces the vote, and a vote is on its voter's disk alone.

A departed auditor's pledge is also [not copied to new disks](g10-successor-begins-too-low.md). That has no test.

**Expected to fail:** `TestTwoFirstCallsThatExtendAPinBeginOneBranch` (sim), `TestAChosenFirstHeadOutlivesTheDiskOfAVoter` (sim).
