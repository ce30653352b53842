# K189, K97: a witness call or a lying poll kept auditors on a fork

**Fixed for logs that are polled and answer.** Known from the docs and the journal of a584703.

**How it showed.** Anyone with a signed fork that extends an auditor's tip could have it cosigned. A log could also show the fork at one poll, and by going dark lead every auditor there (K97). The log's next true head exposed the fork, but those auditors stayed on it, and called true heads conflicting for good.

**Cause.** A witness call does not identify its caller, and a tip never went back.

| Way | Against it |
|---|---|
| Confirm a call's head by a poll | A log calls its witnesses before it publishes. |
| Let no call or peer move a tip | The first poll is left, and a dark log's last hashes stay on one disk. |
| A misled auditor takes no side | True heads would stay unresolved for good. |
| Leave when a majority has the rival on its branch | In K97 every branch is the fork. |
| Leave when the log links the rival with all that a majority has polled or cosigned | Chosen. |

**Fix.** The rule is in `witness/outvote.go`, and the tip still moves only in `mirror/tip.go`. The mirror stores how far it is firsthand. The branch changes within the witness's turn, so no cosignature rests on both. The pledge stays: a key that has cosigned the fork cosigns no more of that log, and `problem` says so. Verdicts are withheld until those of the old branch are void (`judge/retrial.go`). Nobody leaves a branch on which a quorum stands.

**Cost.** Nothing without a fork. With one, each misled auditor calls all others, and asks the log for up to one link each, ever more rarely. A log that misleads one auditor again and again waits twice as long each time, since each branch stays on disk.

**What is left.**
- On a log that grows, a stranger's call moves the pledge and not the tip. That auditor then leaves the log's heads unresolved until it has a new key, and says so. This part has no test.
- Until two intervals after the true head, the verdicts are those of the fork. A lost disk begins at the pledge, and repeats that.
- While the log stays dark, all call its last head consistent (K97). Holding that back would do the same to an honest log's last head, which looks alike.
- A log without a url has only its calls, and the protocol cannot tell them from a stranger's. The first call to extend the tip wins, as in [K190](k190-two-first-branches.md).
- With one auditor, or a quorum of one, the misled auditor's branch is the pollen, and it stays.

**Tests** (sim). `TestAStrangersWitnessCallKeepsNoAuditorOnAFork`, `TestALieAtItsFirstPollKeepsNoAuditorOnAFork`, `TestALogThatLiesToOneAuditorAndGoesDarkMisleadsNoOther`, and `outvoted_test.go`.

**Expected to fail:** `TestAStrangersWitnessCallKeepsNoAuditorOnAForkOfALogWithoutAURL`, `TestWhileALogIsDarkOnlyTheAuditorThatItLiedToCallsTheForkConsistent` (sim).
