# One witness for a thousand logs

## Problem

With 500 logs at 100 calls a second, an auditor cosigned 12% within a second. Each call took the turn alone, and signed, sent and synced a pledge with the claims of all logs.

`BenchmarkWitnessOfManyLogs` (test/e2e) shows it on real processes: 3 relays, an auditor and the callers share two cores of an AMD EPYC, on loopback. The logs have no `url`.
Calls come at random times, 100 a second, whatever the answers. Each log makes its first call, and then 2,000 later ones follow, half of them from a tenth of the logs.
Times count from when a call was due, every cosignature is verified, and a failed call counts as 10 s.

## Results, with 1,000 logs

| Build | Runs | First calls in 1 s | Their p99 | Later calls in 1 s | Their median | Their p99 |
|---|---|---|---|---|---|---|
| 748c75c5 | 3 | 38 to 39% | failed | 0% | failed | 19 s |
| **All three changes** (8534f73d), in turn with those | 3 | 100% | 172 to 190 ms | 100% | 6 to 8 ms | 58 to 84 ms |
| The same, under the profiler | 1 | 100% | 213 ms | 100% | 7 ms | 115 ms |
| Without shared rounds | 1 | 100% | 206 ms | 100% | 8 ms | 130 ms |
| Without amendments: holders get whole pledges | 1 | 100% | 249 ms | 100% | 56 ms | 153 ms |
| Without the shared question to relays | 4 | 38 to 40% | failed | 70 to 78% | 13 to 21 ms | failed |

Where first calls failed, those logs' later calls were first calls again, so the later columns of those rows mix both.

On loopback either of the first two changes is enough, since a round is short. Each has its own case:

- **Shared rounds** matter with distance. In a simulation with round trips of 40 ms, 269 of 300 later calls missed the second without them, and none with them.
- **Amendments** matter for the links and disks. Twenty pledges of one change among 1,000 logs took 26 MB without them. With them, they take at most a tenth more than among 10 logs.

## The three changes

**Calls share rounds** (`witness/batch.go`). One goroutine takes all waiting calls, vets them, makes their heads public side by side so that they share a sync, and pledges once.
Calls of one log are vetted one after the other. A caller does not lead the round, since one that hung up would then end everybody's.

**A pledge is signed by a digest** of its claims (`pledge/amend.go`), and a holder gets the logs that changed. What a pledge promises is the same: each holder has a whole, signed one, and cannot drop or swap a claim.
All that still grows with the logs is 32 bytes of hashing for each.

| Other option | Why not (none was built) |
|---|---|
| A pledge for each log | Marks, lives and the search for the last pledge would all be for each log, and a holder could leave a log out unseen. |
| A chain of signed changes, with a whole pledge now and then | Every reader would have to verify and fold a chain, and the whole ones would come as spikes. |
| Sending each holder all since its last answer | A dead holder would cost ever more in each round. Instead a holder says how far it is, and gets the rest. It gets that once in 100 ms at most, since it may lie. |

**First calls share their question to the relays** (`judge/relays.go`). The first guess was that pledges were the whole problem, but with both changes above the first calls were as slow as before.
A dump of the goroutines showed why. Each asked the relays for its log's tip, a relay allows an auditor 32 such questions a second, and the waiting calls filled the server's 32 handlers. Now one question goes every 100 ms.

## What nearly went wrong

Amendments would let a pledge grow past the 4 MiB of a message. Every round would succeed, and no restart could recall it. So the auditor refuses to make such a pledge, as the transport did before.

## What stands in the way now

- With 4,000 logs, in one run, no first call came back within a second (median 5 s), and 99.5% of the later ones did (p99 878 ms). During the first calls both cores were full, and the three relays had about 70% of them. What they spent it on was not profiled.
- The server runs 32 handlers at once, and a first call takes about five round trips. With distant holders, that would bound first calls to well under 100 a second. It was not measured.
- A vote on a first head is synced under one lock for all logs.
- A life's first pledge, and one for a wiped holder, is whole, and must arrive within 2 s.
- Logs with a `url`, and several auditors, were not measured.

**Tests.** In pledge: `TestAPledgeSendsOnlyWhatChanged`, `TestHoldersHaveWholePledgesWhateverTheyMiss`, `TestAHolderCannotChangeAPledgesClaims`, `TestAHolderThatIsAlwaysBehindGetsFewWholePledges`,
`TestAPledgeNeverGrowsTooLargeToRecall`, `TestAPledgeThatIsSignedWholeStillBindsAndIsReplaced`. In witness: `TestTheCallsOfManyLogsShareRounds`, `TestOfRivalCallsInOneRoundOneIsCosigned`.
