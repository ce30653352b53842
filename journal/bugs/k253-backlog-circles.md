# K253: heads went up again after their receipts

**Found** by an independent test of the road, on real processes.

**Problem.** Backlogs under 3 MiB got 118,294 receipts for 45,668 heads. A fork still waited 601 s after the outage.

**Cause.** A relay remembers a receipt for five epochs. A parcel stays while a third of it is needed, and it kept all its heads in its list. Once a receipt was forgotten, custody offered that head again.
Longer backlogs were spared, since resting heads are struck at their receipts.

**Fix.** Each epoch strikes the heads with receipts from every parcel's list, resting or not.

**Test.** `TestAHeadWithAReceiptIsNotOfferedAgainThoughItsParcelStays` (custody). On real processes, at most 56,924 heads got 56,839 receipts.

**Limit.** Receipts are not stored. After a restart or a lapse, all heads of a parcel that stayed go up once more.

**Cost.** One look-up for each pending head in each epoch. Not measured.
