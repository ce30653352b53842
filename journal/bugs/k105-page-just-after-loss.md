# K105 and K171: a page counted until the loss of its holders was noticed

**Fixed at the acknowledgement. Found by** tests of [the almanac under faults](k101-almanac-under-faults.md), whose fixes shortened it.

**How it showed.** All nodes but one relay were destroyed. On real processes, it acknowledged heads from its page for 27 s.

**Cause.** `hasCopies` (library/copies.go) counts relays that an auditor has lately heard, and not copies. A loss shows after 35 s to a minute. A holder that lost its disk together with the auditors did not know what it owed, and counted for half an hour.

**Fix.** A head from a page is sealed before it is `durable` (relay/paged.go). It stays out of the mix, and custody frees it once the page's holders have been heard since its hand-in, by the latest contents. Otherwise it goes up.
A wiped holder takes the contents from its neighbours whenever no auditor gives it a lease.

**Cost.** Such a head now has a parcel's latency and work, and stays in custody for about 45 s. Those beyond a quarter of custody's room take the road.

**Still open.** Custody frees a head on the word of a holder that does not know that it lacks the page:

- its neighbours and auditors have all lost the contents too, while a relay further off has them (by reading);
- the page is damaged, and scrubbing has yet to find that (K171). No check can rule that out, since the damage may come just after it, and reading the page on a hand-in would show where the client's head is.
  Sending every such head up would end the almanac, and still leave the head on disks whose damage nobody has found yet. That was not tried.

**Tests.** `TestNoHeadIsAcknowledgedFromAPageJustAfterItsHoldersAreLost` and `TestAHolderThatIsWipedWithAllAuditorsGetsItsPages` (sim), `TestAHeadFromAPageGoesUpUnlessItsHoldersAreHeardAgain` (relay).
Marked for K171: `TestCustodyFreesNoHeadOnTheWordOfHoldersWithADamagedPage` (sim).
