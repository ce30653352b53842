# K744: a keeper's hand-over failed while a node's keys overlapped

**Fixed. Found by** an independent test of the clients and connectors, on real processes. a584703 has it too.

**How it showed.** The new keeper's first `sign` said that a listed entry has no signature by its key.

**Cause.** The notes of the last edition's nodes had no `old_key`, so that key counted as new.

**Fix.** The notes have both keys.

**Cost.** None.

**Tests.** `TestAHandOverNotesBothKeysOfAnOverlap` (directory).
