# K806: tabs whose wrapper encodes localStorage lost heads (caused by K730's second fix)

**Fixed. Found by** an independent test of the clients, in Chromium against real nodes.

**How it showed.** With a wrapper that stores its values as JSON, 14 of 120 added heads were gone, forked ones among them.

**Cause.** A writer marked the value that it replaced only if it found its own value in localStorage.

**Fix.** It also marks if localStorage has any value after the write that it lacked before.

**Cost.** Two reads of all of localStorage for each write; not measured. If another tab writes there during a write to another storage, the needless mark can cost a tab ten seconds.

**Tests.** `TestTabsWhoseWrapperEncodesLocalStorageLoseNoHead` (test/clients), which kept 96 of 120 heads before.
