# K73: `Add` returned nil for a head that the client knew to be forked

**Fixed. Found by** an independent test with an updater.

**Cause.** Only a round read the evidence, and rounds run on a timer, after the install.

| Option | Outcome |
|---|---|
| An error for the accused head alone | The log signs the same tree again, or the next of its hidden branch, and gets nil. |
| Refuse a forked log's heads | Loses heads that may prove further branches. |
| `ErrConflict` for the accused tree, `ErrForked` for the log's other heads, and hold them all | Built first (f53e712). On real nodes, the last release's tutorial program then exited at `Add` for every bystander, for good. It ran no more rounds, so a second fork shown to a bystander never reached a relay. |
| `ErrForked` only for a victim | A bystander that has the evidence gets nil for the very head in it. |
| `ErrForked` also for both heads of the evidence | One of them is the log's public head, so bystanders stop until the log grows. |
| `ErrForked` for a victim, and for a head of the evidence until a round proves it | Chosen. The state names the proven side. |
| Also compare rivals of one size in `Add` | Not built. A program that stops at an error from `Add` would never hand in a fork that nobody else knows. |

`OpenHeld` gives only `ErrConflict`. That tree is held already, while any other head must still reach `Add`. JavaScript's `add` throws the `ForkError`.

**Cost.** A victim's program that exits at the error runs no round, so it must go on as the tutorial's now does. A bystander gets nil for a later head of the hidden branch, as for any head that no round has judged; its rounds still give `ErrForked`.

**Why that stays.** `Add` makes no request, and a root shows nothing of a smaller tree without a proof. A later head of the hidden branch and one of the public branch
are both a size, a fresh hash and a signature. So `Add` can only fail for both or for neither, and the table's third row is the trial of both. A program that wants that checks `Forks`.

**Tests.** `TestSavedEvidenceIsToldBeforeAnyRound`, `TestNewsOfAForkKeepsNoOtherHeadFromItsRound` (client); `TestJavaScriptTellsOfItsEvidenceAtOnceAndForGood`, `TestJavaScriptAddsABystandersOtherHeads` (test/clients).

**Expected to fail,** for what is left of K73: `TestAddWarnsABystanderOfALaterHeadOfTheHiddenBranch` (client).
