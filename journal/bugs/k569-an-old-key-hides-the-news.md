# K569: a late fork under a log's old key hid its fork under the present one

**Fixed. Found by** an independent test of the clients, on real processes.

**How it showed.** A client that listed only the present key got the piece under the old one as news, could not verify it, and exited 0.

**Cause.** The newest piece was taken to be under the latest key.

**Fix.** The news has a piece for each key, as far as one log's room goes. To prefer `key` was not enough: the present key may stand in `keys`.

**Cost.** For a key without a piece, all pieces are tried again after each new one.

**Tests.** `TestALateForkUnderAnOldKeyHidesNoneUnderThePresentOne` (ledger).
