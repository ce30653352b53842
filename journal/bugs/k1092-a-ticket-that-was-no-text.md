# K1092: a ticket that was no text

**Fixed** before any release had it.

**Problem.** The tickets that wait for one relay of a site share a call, and anyone can work out that relay's mark. A ticket with a true mark and bytes that were not UTF-8 made the call unreadable.
In the test, 100 of 101 collects failed.

**Fix.** Such a ticket is unknown at once.

**Test.** `TestATicketThatIsNoTextSpoilsNoOtherClientsCollect` (sim).
