# W5: a retired log that was down at first was never asked for its own head again

**Found by** two independent tests of the fix for [B1](b1-retired-log-never-asked.md).

**How it showed.** The log gave 502 while a client's honest head of size 400 came, and began the branch. It then served size 1,000 for good, and a fork of size 700 stayed unresolved.

**Cause.** The log was asked for its head only while there was no branch. For a head above the tip it was asked only for a link to that head, which it does not have for a fork.

**Fix.** While a head of a retired log stays open, auditors [poll it](e10-two-tips-of-a-retired-log.md). This also serves branches that earlier releases began.

**Cost.** Those polls.

**Test.** `TestARetiredLogThatWasDownAtFirstHasALargerForkProven` (sim).
