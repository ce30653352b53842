# K73: `Add` returned nil for a head that the client knew to be forked

**Fixed. Found by** an independent test with an updater.

**Cause.** Only a round read the evidence, and rounds run on a timer, after the install.

| Option | Outcome |
|---|---|
| An error for the accused head alone | The log signs the same tree again, or the next of its hidden branch, and gets nil. |
| Refuse a forked log's heads | Loses heads that may prove further branches. |
| `ErrConflict` for the accused tree, `ErrForked` for the log's other heads, and hold them all | Chosen. |
| Also compare rivals of one size in `Add` | Not built. A program that stops at an error from `Add` would never hand in a fork that nobody else knows. |

`OpenHeld` gives only `ErrConflict`. That tree is held already, while any other head must still reach `Add`. JavaScript's `add` throws the `ForkError`.

**Cost.** A program that treats `ErrForked` as a warning must now expect it from `Add` too. Offline, the client cannot tell which branch a new head is on, so nil would be a guess.

**Tests.** `TestSavedEvidenceIsToldBeforeAnyRound` (client); `TestJavaScriptTellsOfItsEvidenceAtOnceAndForGood` (test/clients).
