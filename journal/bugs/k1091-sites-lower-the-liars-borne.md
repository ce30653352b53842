# K1091: sites lower the liars that a network bears

**Open.** It came with [sites](../../docs/directory.md#sites). A network in which each relay has its own URL is not affected.

**Problem.** The crowds that a round needs follow from the number of sites, and so do the sizes of custody. An honest operator lowers them by putting its relays behind one URL, and a liar keeps a URL for each.
If 380 of 400 relays stand in 38 sites, four of the other 20 close a round with no client. Custody is then sized for 58 relays, of which a third may lie; that was not tested.

Rounds could take their need from the relays, and still count each site once. But a network of a few large sites would then need all of them for each round.
Until then, a keeper must keep the liars under 5% of the URLs.

**Test.** `TestATwentiethOfTheRelaysClosesNoRoundWhereTheOthersShareURLs` (round) is expected to fail.
