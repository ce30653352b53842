# K159: on full cores, an edition starts an overload that outlasts it

**Open.** One of its loops is cut, and the overload still shows.

**Found by** [`zones/third-replaced`](../zones-at-size.md) at 1,000 hand-ins a second. It also shows with 32 relays and 8 auditors at 250 a second on three cores.

**Cause of the part that is fixed.** A node verified pulled pages one at a time, unless it was refilling. That exception was meant for a new disk, but held for any serving node that gained a shard.
Such a node verified up to eight pages of each peer at once. All holders of a shard bring the same records, and a record is only skipped once it is stored, so it could be verified once for each holder.

**Fix.** A node that has been ready in this run keeps to one page at a time. Any other verifies one page of each shard at a time, and so still uses every core.

**Tests.** `TestAServingNodeThatGainsShardsVerifiesOnePageAtATime` and `TestANewDiskVerifiesOnePageOfEachShardAtATime` (home). They show the turns, and not the overload, which needs real cores.

**Cost.** Reasoned: a serving auditor verifies the shards that it gains on one core, so a large store moves more slowly.

**What failed.** This alone does not end the overload. Old and new code ran side by side on three cores each, which were full before the edition, and both acknowledged 15% of hand-ins in time.
At 100 hand-ins a second both passed, and both had all auditors ready about 28 s after the edition.
In another run of the new code at 250, receipts fell from about 700 a second to under 100 for 70 s after the edition. Pulling took 13% of the relays' CPU just after an edition, and no other job stood out.

**Leads.**

- In that run auditors took in 100 to 140 heads a second, but gave under 20 receipts, while their unresolved heads rose to 2,600 in all. So `Keep` probably failed.
  A head without a proof needs 3+f relays that answer within 2 s. A later answer is thrown away, the relay counts as down, and the head is pushed to the next ones.
  With both limits of a push raised to 8 s, one run was back at 500 receipts a second 37 s after the edition, and acknowledged 74% in time, against 32%.
  But the host took no time from that run, and a tenth from the other. It was not kept: a stalling relay would hold each push for 8 s. Going on after 2 s, and still counting a late answer, is the next thing to try.
- An independent test of the core once saw auditors unready for over 7 minutes after editions, on busy cores with round trips of 100 ms. That was not repeated.
  By the code, `copyCrumbs` makes one call at a time, for about 40 tiles, takes the same sparse tiles from each auditor in turn, and starts again from the top after any failure.
