# K261: a head was set aside in silence when its log's key was replaced

**Fixed. Found by** an independent test of the clients and connectors, on real processes.

**How it showed.** An edition replaced a log's key between two runs, and a fork had both signatures. Both libraries took it, never handed it in, and reported no error and no unproven head.

**Cause.** The head was stored in its canonical form under the old edition, which drops the new key's line. The round then fetched the edition, set the head aside, and said nothing of it.

**Fix.** A head is stored with the signature lines that no known key checks (`Head.AsHeld`), except for witnesses' lines, which hold times. It opens again under each edition, and only its canonical form is sent. If no listed key has signed it, a round says so: `ErrSetAside`, or `RoundError` in JavaScript. Go's `Add` also verifies again a head that other keys have opened.

**What did not work.** To fetch the directory before each `Add` would show a relay the time of each look-up, so it was not tried.

**Cost.** Up to 8 KiB more for a stored head; the formats are the same. At first the error lasted for good, which was [K387](k387-set-aside-for-good.md). Heads of logs that a client only carries give no error; `SetAside` counts them, and `pollinate` warns.

**Tests.** `TestBothClientsReportWhatTheModelSays` (test/clients) runs Go and JavaScript on the same seeded stories of heads, editions and outages, against a plain model. `TestAHeadThatAnOlderEditionOpenedIsVerifiedAgain` (client).
