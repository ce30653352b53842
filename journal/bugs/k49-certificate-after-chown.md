# K49: a renewed certificate was not taken after chown

**Found by** an independent test of the operator's tools (`operator/cert_after_chown`).

**How it showed.** Root put a new key in place, and gave it to the node's user some seconds later. The node served the old certificate for good.

**Cause.** A file was read again only if its identity, time, size or mode changed. A new owner changes none of them.

**Fix.** After an error of the system the files are read at every look, and the error is logged once. Comparing the owner too would have missed
access lists and the rights on folders. The directory file has the same watcher, so one that could not be saved on a full disk is now taken later.

**Cost.** One read a second while the error lasts.

**Test.** `TestAFileIsTakenOnceItCanBeRead` (daemon).
