# K454: a short stall set the pace of a relay that had never been overloaded

**Found by** a second reader of the tests that [K252's fix](k252-behind-its-own-address.md) changed. That fix caused it, and no release had it.

**How it showed.** The test of a short stall had gained an overload before the stall. Without that, the pace fell from 100 to under 8, so clients would get `retry` too soon.

**Cause.** The first measure of the limit comes after 6 s, and counted only those seconds.

**Fix.** That measure is at least the pace at which the road last kept up.

**Tests.** `TestThePaceOutlastsAShortStallButNotALongOne` (mix) has its former steps and limits again. `TestAStallSetsThePaceAfterHalfAMinute` runs with and without the overload, and fails without the fix.

**Cost.** A road that gets slower at its first overload is known after 30 s, like any later one.
