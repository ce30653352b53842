# K143: an auditor that its log does not answer follows a misled one

Found by reading. `TestANewAuditorThatTheLogShunsTakesNoTipFromOneThatItLiedTo` (sim) shows it.

An idle log at size 1000 shows one auditor a fork at 1100, and refuses a new auditor. That one takes the larger tip, and so calls the true 1200 `conflicting`.
Every auditor reports the fork. By reading, an older auditor that the log refuses does the same.

The log gains nothing by it: it could show the fork to that auditor itself.

| Earlier option | Against it |
|---|---|
| Ask for [a quorum of backers](k83-led-onto-a-fork.md) without polls too | The last head before a log goes dark may reach one auditor, and its hashes would stay on one disk. |
| The same, only for a new auditor | While others are down it would be ready with no hashes. After a restart it would follow the fork anyway. |
| Auditors say whether their polls show their tip, and only those count while there are any | It looks right. It needs a new field in each reply, and a rule for tips that differ on a busy log. |

**Fix.** Before it takes a tip on one auditor's word, an auditor asks up to eight others (`mirror/opinions.go`). Each gives its own polls two intervals to reach the tip. More must have it than dispute it. Nobody disputes a dark log's last head, so its hashes still spread, and K97 stays open. Every move of a tip now goes through `mirror/tip.go`.

**Cost.** Up to eight calls in five intervals, for an auditor whose polls fail. One that hangs delays it by up to 7 s. If most others are behind a stale cache, it waits with them.

That left out logs without tiles: [K631](k631-no-opinion-below-the-tip.md).
