# K240: two JavaScript clients on one storage lost a head

**Fixed. Found by** an independent test of the clients and connectors, on real processes.

**How it showed.** Two clients added at once to one asynchronous storage. Both succeeded, and a forked head was gone.

**Cause.** Each client had a queue of its own, and relied on `navigator.locks` for the others. Node 20 lacks that.

**Fix.** All clients of a program take turns in one queue. A queue for each storage object would not do, since two objects may be one storage. The directory is now fetched outside the turn, so that a slow node holds up nobody else.

**Cost.** A storage that hangs holds up the program's other clients, as it did in browsers. Not measured. Separate Node processes or workers still cannot share a storage: `getItem` and `setItem` give no lock.

**Tests.** `TestJavaScriptClientsOnOneStorageLoseNoHead` (test/clients).
