# K1091: sites lower the liars that a network bears

**Partly fixed for rounds, and open for custody.** It came with [sites](../../docs/directory.md#sites). A network in which each relay has its own URL is not affected.

**Problem.** The crowds that a round needs follow from the number of sites, and so do the sizes of custody. An honest operator lowers them by putting its relays behind one URL, and a liar keeps a URL for each.
If 380 of 400 relays stand in 38 sites, four of the other 20 close a round with no client. Custody is then sized for 58 relays, of which a third may lie.

**Fix.** A round takes its need from the relays, and still counts each site once. So that a few large sites are not all needed, the need stops at half of the sites that stay. Liars with half of the URLs can therefore still close rounds.
Custody has no such cure: one relay of each site holds, so liars are as large a share of the holders as of the URLs. A keeper must keep them under 5% of those.

**Tests.** `TestATwentiethOfTheRelaysClosesNoRoundWhereTheOthersShareURLs` passes, and `TestATwentiethOfTheRelaysHasNoOwnersKeyWhereTheOthersShareURLs` is expected to fail (round).
