# K22: the cron client offered a fork to nobody when anything else failed

**Found by** an independent test of the clients: `clients/full-disk`, `no-state`, `bad-file`, `once-refused` and `slow-log`.

**Cause.** Each step before the hand-in returned at its first error: opening the state, reading a file, counting the round on disk.
Fetching logs had no deadline, and came before the named heads were kept. A head that could not be kept took a separate road, which believed the first relay.

**Fix.** A change of state now holds in memory when its save fails, so the separate road is gone. A round that cannot be saved cannot count on a
next one at another relay, so it offers unproven heads to all of its relays. `client.Salvage` reads what it can of a locked or damaged file, and never writes.
`pollinate` collects its errors and goes on, keeps named heads first, gives logs 20 s, and prints evidence that it cannot save.
The JavaScript client had the same fault with a full storage.

**What would not do.** Going on after the failed save was not enough: the round counter is in the file, so every run starts at the same relay, which may acknowledge and drop.

**Cost.** While the state cannot be saved, up to eight relays see the client's unproven heads in place of one. A head named during another run is offered but not kept.
`TestFailedWriteIsReported` wanted a head that failed to be saved to be forgotten; it now wants it saved once the disk allows.

**Tests.** `TestPollinateOffersItsHeadsWhateverElseFails` (internal/command/cli), `TestHeadsAreOfferedWhenNothingCanBeWritten` (client), `TestLyingRelayCannotTakeTheEvidenceFromJavaScript` (test/clients).
