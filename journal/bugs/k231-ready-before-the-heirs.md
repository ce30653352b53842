# K231: new disks said ready before they had the crowded heirs' parcels

**Found by** an independent test of a relay's core, on real processes.

**How it showed.** Four relays had long backlogs, and two were lost. The others got new disks in turn, each when both said ready. Over 3,000 of 20,000 acknowledged heads were lost.

**Cause.** A parcel that one heir had passed on was never passed back, for want of a second voucher. The heir that had the last copy said ready regardless, and the new disk's wait for heirs ended at a timeout.

**Fix.**

- A crowded heir notes who has taken an estate, strikes a relay that starts again, and is unready while too few have it. A starting relay also greets the relays after it.
- An unvouched parcel returns to the relay that brought it when that restarts. In a network of up to six that is short of relays, it goes to all.
- An owner is unready while its parcels are short of copies that a live custodian could take, or no other relay answers.
- The wait for heirs has no timeout.

**What failed.** Trusting one voucher in every small network let a liar's estate crowd all heirs, as an existing test showed. With the owner answering for the few parcels that it had adopted,
two full relays never got ready, since their stand-ins had no room. A crowded heir that cannot seal now passes those on too.

**Tests.** `TestTheLastTwoRelaysKeepAnEstateThatNeitherCanAdopt`, `TestTwoRelaysWithFullCustodyGetReadyForEachNewDisk`, `TestAnEstateThatOnlyOneHeirHadOutlivesThatHeirsDisk`,
`TestTheRelayWithTheLastCopyIsUnreadyUntilAnotherTakesOne` and `TestANewDiskWaitsForHeirsHoweverLongTheyTake` (custody) fail without the fix. On real processes each new disk was ready after about 6 s, and all 20,364 heads came out.

**Cost.** A relay that reaches no other relay is unready. If a new disk has no room for two estates that are quite full, the other relay stays unready until heads get out or a third relay takes them.
A start makes up to nine more calls.
