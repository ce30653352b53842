# K190: two branches of a log without a url can both begin

**Partly fixed.** Known from the docs and the journal of a584703.

## A vote was on its voter's disk alone

A head that two of three auditors chose was forgotten if one was down and the other lost its disk, and a rival was cosigned.

**Fix.** A promise or a vote counts only once two thirds of the auditor's holders have synced it. A holder that has more answers with that, so the normal path is also the recovery, from an old disk or an empty one.

**What failed.** Holding the voter's mutex during that round stopped the simulated clock. The disk now merges votes as the holders do.

**Cost.** Two more synced round trips at a log's first head. An auditor without a quorum of holders cannot vote. Votes are not copied to new holders or keys: the first pledge takes their place.

**Test.** `TestAChosenFirstHeadOutlivesTheDiskOfAVoter` (sim).

## Two first calls that extend a pin

**Open.** Two first calls at one moment, to two auditors, are both cosigned if both extend the [pin](../pins-and-first-calls.md), which replaces the vote.

A vote was not built for this. A pin is the remedy when no majority answers, so it cannot wait for one. And by reading, a vote only moves the case by one call: two later calls can extend a chosen head in the same way. Each auditor still cosigns one branch.

A departed auditor's pledge is also [not copied to new disks](g10-successor-begins-too-low.md). In the test, no new disk is ready until the successor runs, so it takes lost disks or a keeper who does not wait. Copying was not tried.

**Expected to fail:** `TestTwoFirstCallsThatExtendAPinBeginOneBranch`, `TestADepartedAuditorsPledgeOutlivesDisksLostInTurn` (sim).
