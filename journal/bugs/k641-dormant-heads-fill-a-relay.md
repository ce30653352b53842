# K641: dormant heads of several logs fill a relay

**Open.** Caused by [K410](k410-dormant-heads-freed.md)'s fix, which stays: that bug lost acknowledged heads, and this one loses none.

**Found by** a test of that fix on real processes.

**How it showed.** Three relays had 32 MiB each. While the auditor was down, three logs in turn filled what custody admits, and were unlisted. The relay then answered `retry` to every head of a listed log, also to a fork's. It was ready, and named no problem.

**Cause.** `Admits` gives each log four fifths of the room that is left, and dormant heads keep theirs until the directory has stood for `window`. An edition or a restart begins that time anew.

**Done so far.** The status names the problem once dormant heads take half of the room. The operator can list the logs again, or raise `disk_budget`. `/readyz` still passes, since the next disk may go.

**Rejected, by reading.**

| Idea | Why not |
|---|---|
| Free some dormant heads | That is K410. |
| Leave them out of the owner's count | Custodians cannot tell them from others, and refuse new parcels at the same half share (`vault.hasRoom`). |
| Let new parcels use the other half | Resealing needs it, and one more log would fill it too. |

**Left to try.** Pass dormant heads that a former key verifies on to the auditors, so that they leave custody.

**Test.** `TestDormantHeadsOfSeveralLogsLeaveRoomForAListedOne` (custody) is marked. It also checks the problem, and that a larger budget helps.
