# K641: dormant heads of several logs fill a relay

**Partly fixed.** Caused by [K410](k410-dormant-heads-freed.md)'s fix, which stays: that bug lost acknowledged heads, and this one loses none.

**Found by** a test of that fix on real processes.

**How it showed.** Three relays had 32 MiB each. While the auditor was down, three logs in turn filled what custody admits, and were unlisted. The relay then answered `retry` to every head of a listed log, also to a fork's. It was ready, and named no problem.

**Cause.** `Admits` gave each log four fifths of the room that was left, and dormant heads keep theirs until the directory has stood for `window`. An edition or a restart begins that time anew.

**Fix.** Dormant heads now count as every log's own, so the four fifths are given out once. Beyond them a log gets a seventeenth of what is left, or a ninth for urgent heads.
While dormant heads take that much, listed logs have less room than before. The status names the problem once dormant heads take half of the room. The operator can list the logs again, or raise `disk_budget`. `/readyz` still passes, since the next disk may go.

**Rejected, by reading.**

| Idea | Why not |
|---|---|
| Free some dormant heads | That is K410. |
| Leave them out of the owner's count | Custodians cannot tell them from others, and refuse new parcels at the same half share (`vault.hasRoom`). |
| Let new parcels use the other half | Resealing needs it, and one more log would fill it too. |

**Still open.** Dozens of logs in turn still fill a relay, and so do several that fill it together and are then all unlisted. No rule ends that for any number: the disk is finite,
the heads are acknowledged, and promise 5 forbids passing on a head under an unlisted key. An edition or a restart still begins the window anew.

**Tests.** `TestDormantHeadsOfSeveralLogsLeaveRoomForAListedOne` (custody) bounds the room that they take, as `TestDormantHeadsTakeLittleRoom` did, but loses no head.
`TestDormantHeadsOfAnyNumberOfLogsLeaveRoom` is marked. It also checks the problem, and that a larger budget helps.

An independent test measured the cost on real processes with a budget of 32 MiB, in one run each. Beside one unlisted log's dormant heads, 39 of 200 hand-ins got `retry`, where none had. Beside three logs', 127 did, where all had.
