# K105: a page counts until the loss of its holders is noticed

**Open. Found by** tests of [the almanac under faults](k101-almanac-under-faults.md), whose fixes shortened it.

**How it showed.** All nodes but one relay are destroyed. On real processes, it acknowledged heads from its page for 27 s.

**Cause.** `hasCopies` (library/copies.go) counts relays that an auditor has lately heard, and not copies. A loss shows after 35 s to a minute. By reading, it can take half an hour if holders and their auditors lose their disks together.

**Tried.** With [K170's recount](k170-settled-without-copies.md), a head from a page stayed sealed until its holders were heard again. That passed the test, and was backed out with the recount.

**A fix to try.** A relay on a new disk should say that it lacks pages until it has leased contents. That ends the half hour. Only custody, or a question to the holders, at each hand-in closes the first minute.

**Tests.** `TestNoHeadIsAcknowledgedFromAPageJustAfterItsHoldersAreLost` (sim) is expected to fail. The half hour is not tested.
