# K730: two tabs on one localStorage lost heads

**Fixed. Found by** an independent test of the clients, in Chromium against real nodes. a584703 has it too.

**How it showed.** Two tabs added a head at the same moment. Both calls succeeded, and 11 of 120 heads were gone, five of them forked.

**Cause.** Each of Chromium's processes caches localStorage, and hears of the others' writes in no order with Web Locks. The next holder of the lock read the old value, and wrote over the new one. [K240's test](k240-shared-storage.md) had one tab.

**Fix.** For ten seconds a writer holds a further lock, whose name has the hash of the value that it replaced. A tab that reads such a value reads again.

**Rejected.** A counter of writes in the state would tell how many look-ups there were, and says nothing of an empty storage. IndexedDB would leave every present program as it is.

**Cost.** A hash and a query of the locks at each step. A tab whose storage is another's but has the same value, such as an empty one, can wait ten seconds. A write whose tab closes before the browser has passed it on is not covered.

**Tests.** `TestTabsOnOneLocalStorageLoseNoHead` (test/clients), which kept about 100 of 120 heads before.

**What the fix broke.** Tabs with a sessionStorage each waited out one another's marks: 134 s for five. An independent test found that. A writer now marks only a value that is in localStorage (`TestATabWithAStorageOfItsOwnHoldsNoOtherUp`).
