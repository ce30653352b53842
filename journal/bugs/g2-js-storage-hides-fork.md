# G2: in the JavaScript client, a storage error hid a ForkError

**Found by** reading the client, and shown with a storage that fails after a given number of calls.

**How it showed.** If reading the storage failed at any step of a round, `pollinate` threw that error and dropped the evidence that it had verified.
If the storage was full at `add`, the head was kept nowhere, so no round offered it. The Go client goes on in both cases.

**Cause.** Each step read the whole state from the storage, and the client had no copy of its own.

**Fix.** The client remembers its last state. What it could not save is merged into each later read, and the copy stands in while the storage cannot be read; such a storage is never written.
A `ForkError` has the storage's error as its `cause`. [S4](s4-storage-and-directory.md) has the cases that this missed.

**Cost.** One copy of the state in memory.

**Test.** `TestLyingRelayCannotTakeTheEvidenceFromJavaScript` (test/clients).
