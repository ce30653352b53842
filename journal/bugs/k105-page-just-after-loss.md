# K105: a page counts until the loss of its holders is noticed

**Fixed. Found by** tests of [the almanac under faults](k101-almanac-under-faults.md), whose fixes shortened it.

**How it showed.** All nodes but one relay are destroyed. On real processes, it acknowledged heads from its page for 27 s.

**Cause.** `hasCopies` (library/copies.go) counts relays that an auditor has lately heard, and not copies. A loss shows after 35 s to a minute. By reading, it can take half an hour if holders and their auditors lose their disks together.

**Fix.** A head from a page is sealed like any other, but stays out of the mix (relay/paged.go). Custody frees it once an auditor's word shows that the holders were heard after
the hand-in. Without that word it goes up after two to four minutes, and at once after a restart or at an heir.

A recount, as for [K170](k170-settled-without-copies.md), was rejected: holders are all over the ring. Calling one page's shows the page, and calling all costs a call to every relay.

**Cost.** Each such head takes a seal, and about 45 s of custody. Beyond a quarter of the room (by calculation some 400 heads a second at a relay among 400) heads go up the road.

**What is left.** The head has three copies when it is acknowledged. But a holder that does not know of its loss still counts when custody frees it: one with a damaged page (K171),
or one that lost its disk with all auditors. That is by reading. A new disk could say that it lacks pages for a whole lease, but then no page of a new network would count for half an hour.

**Tests.** `TestNoHeadIsAcknowledgedFromAPageJustAfterItsHoldersAreLost`, `TestNoHeadIsAcknowledgedFromAPageThatHasLostItsHolders` (sim), which no longer waits 40 s,
and `TestAHeadFromAPageGoesUpUnlessItsHoldersAreHeardAgain` (relay). Two tests of the almanac had demanded `durable` from the only node left; they now stop the auditors alone.
