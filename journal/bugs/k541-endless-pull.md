# K541: a lying relay could keep a pull going for good

**Found by** reading the store's replication. In a unit test, an auditor took 6,000 empty pages in ten minutes.

**Cause.** A page's `Next` only had to grow.

**Fix.** A pull from a relay fails after 1,024 pages in a row that gain nothing. That proves no lie, so the relay counts as silent, and is not banned.

**Test.** `TestAPullEndsThoughARelaysEmptyPagesDoNot` (replica).

**Cost.** A pull that passes over a gigabyte of one span without a gain begins again.
