# K332: the last heads of a backlog are slow

**Open. Found by** the restored check that the overloaded simulation of 480 nodes drains. It allows the backlog's work, a quarter more, and a minute: 76 s. One run of five missed that; the others took 43, 54, 54 and 71 s.

**How it shows.** In three runs that counted, 1% of 23,000 acknowledged heads were left after 20 s, and two or three after 49 s. The failing run did not count its own.

**Cause.** Not traced. Such a tail fits heads that draw a liar several times in a row, at up to 20 s each (K331).

**Tried.** A relay's patience came from its last 64 trips, however old or few. Trips now count for 20 s, and it takes three slow ones (3f10644c).
With that and [the narrow waist](../the-narrow-waist.md), one run drained in 56 s, and one with only the 20 s in 67. So it is no cure. In the first, 37 heads were left after 20 s and 6 after 40 s.
The last two already had a copy at an auditor, so they were not waiting for a liar. With the carriers' smaller advance, one run took 47 s.

**Test.** `TestOverloadOf480NodesMakesNoWorkAndHidesNoFork` (sim) keeps its limit, and excuses one head in a thousand there. With more it fails. The small network has no excuse.
