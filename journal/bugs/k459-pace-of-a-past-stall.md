# K459: a past stall stayed the road's pace

**Found by** an independent test of [K252's fix](k252-behind-its-own-address.md), on real processes. That fix caused it, and no release had it.

**How it showed.** Long after a stall of 20 s, a relay said `retry` 80 s into an outage, with room for only 7,200 heads.

**Cause.** Only another overload replaced the stored pace. A road that had recovered never had one.

**Fix.** Any 30 s in which more heads left raise it. A shorter time would take one bunch of receipts for the pace.

**Test.** `TestAStallsPaceEndsOnceTheRoadHasDoneBetter` (mix) fails without the fix.

**Limit.** After a stall, a relay goes by what its road has carried, which may be far less than it could.

**Cost.** None measured.
