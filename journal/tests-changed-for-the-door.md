# The tests that changed for the door

This is a second reading, by a model that wrote none of the changes. It covers each test, scenario, liar and load generator of 748c75c5 that had changed or gone by ae7ece80.
It went by the diff, and then compared that with the authors' lists. The checker and the existing scenarios' TOML files are unchanged. The reader's own three repairs have had no second reading.

A test may change for a new rule, or give way to one as strict. A mark goes when its bug is cured.

## Weaker, and restored

| Test | What changed | Why that is allowed | Verdict |
|---|---|---|---|
| `TestAHeadThatGotRetryUnreadIsMixedInSeconds` (intake) | Each flooder's job had taken 1 ms. The new flood took no simulated time. | It was not. | Restored in 3bc78fb1. With the millisecond, the fork waited 6.9 s of 4 s allowed. The pool now puts a client's first heads first, and it waits 2.5 s. |
| `TestThePorchTurnsAwayOnlyWhatTheDeskWould` (intake) | It asked whether the pool was pressed, which also holds for a head that was dropped. | It was not. | Restored in 3bc78fb1: the pool must have the head. |

## Narrower, and staying so

| Test | What changed | Why that is allowed | Verdict |
|---|---|---|---|
| `TestTheVeilHidesWhetherASlowDiskWasRead` (blobs) | K206's mark went. The veil first surveys the slow disk. The 8 ms read and the exact comparison stay. | The veil now follows the disk. | Accepted. One slow read on a disk that was surveyed as fast is still not hidden. It is dropped from the cache, as `TestAPeekThatNoVeilHidesLeavesNothingInTheCache` checks. |
| `TestALogThatRefusesSomeRequestsSeldomShowsAPollError` (sim) | K288's mark went from "always" to "sometimes". The limit stays. | The symptom showed in 1 of 112 runs. | Accepted, but it can no longer fail. Part of the gain is that a throttled poll shows its error a minute later. |
| `TestARecalledHeadTakesAsLongWhoeverBroughtItBefore` (costbench, on request) | Nobody had changed it, and it failed at its first probe, since a starting relay now says `retry`. It now waits 15 s first (302a4934). | Its probes and bound stay. | Passed twice. Its answers take 20 ms, so it cannot see the 4 µs of K206. Nor does the new `TestALookUpTakesAsLongWhoeverCameBefore` fail for those: it allows 20 µs. |

## As strict, or stricter

| Test | What changed | Why that is allowed | Verdict |
|---|---|---|---|
| `TestParkedHeadsLeaveRoomForThoseThatCanBeReadNow` (intake) | Deleted, for `TestWaitingHeadsLeaveRoomForThoseThatCanBeReadNow`. | Parked jobs are gone, and the promise is the same. | As strict: 20 heads are read behind a full pool, and not only queued. |
| `TestAFullRelayReadsAForkThatItsMirrorCannotJudge` (intake) | The fork is mixed after a restart, and not as the relay stops. | The spool keeps it. | As strict, with `TestASpoolThatStopsWritesWhatIsLeft` (backlog) for the disk. |
| `TestARelayFarPastItsCapacityReadsAForkBeforeItHangsUp`, `TestLookUpsInTheAlmanacDoNotStarveTheHeadsThatAreReadLate`, `TestAHeadThatIsReadLateSaysHowManyCameWithIt`, `TestAHandInThatFindsNoMemoryIsStillMixed` (intake) | They start the pool's reader, and not the queue's worker. The fake backend has a real spool. | The queue is gone. | Same loads and assertions. |
| `TestAFullRelayReadsAnOldForkBehindThousandsOfClients` (intake), `TestSlowRelaysWorkOnAtTwiceTheirCapacity` (sim) | K48's mark went, in the second from one goal. | Cured. | Stricter. |
| `TestAVictimFollowsAHeldTicketToItsVerdict` (client) | K931's mark went. | Cured. | Stricter. |
| `TestUnprovenHeadStaysAndHasItsCause` (client) | A held head's round takes the whole wait, and not 2 s. | The 2 s were K931. | As strict: the time is still exact. |
| `TestRelaysThatReachOnlyEachOtherGiveNoAllClear`, `TestRelaysThatAreCutOffWithAStartingAuditorGiveNoAllClear`, `TestARelayThatMissedItsRemovalWithAnAuditorGivesNoAllClear` (sim) | The marks of K883, K950 and K820 went. Each asserts more. | Cured. In the first, the relay still gives pollen, but says that its news is partial. | Stricter. |
| `TestOneLongPauseGetsNoIdleLogReported`, `TestOneLongPauseThatAlsoStopsPollsGetsNoGrowingLogReported`, `TestNeighboursThatWithholdAWordDoNotSeeWhenItsHeadIsHandedIn` (sim) | The marks of K351 and K970 went. | Cured. | Stricter, with the same bounds. |
| `TestARemovedNodeIsNotReady` (sim), `TestRulesAndManualNameTheRealMetrics`, `TestANodeThatCannotSwitchToItsNewKeySaysSo` (daemon), `FuzzParseRequest` (witness), `FuzzPage` (almanac), the alerts' `rules.yml` | More is checked. | Nothing is taken away. | Stricter. |
| `TestAVeilNeverLiftsEarly` (blobs), `TestAReaderGetsEachWantedMarkOnce` (budget), `TestAnAskerNeverCountsAKeyThatIsGoneAndGetsAllOthers` (heartbeat), and helpers in almanac, library, runner and `test/clients` | Names and signatures. | The values stay. | The same. |

## The rig

| Part | What changed | Why that is allowed | Verdict |
|---|---|---|---|
| The driver | After a stall of its own, it catches up at three times the rate, and reads a socket once more after a deadline. A late one passes arrivals to the others. It may be left out of a run, whose rate stays. | Only its own timers and cores decide that. Latency counts from the due time, and what it never starts counts as late. | Accepted. The network is spared storms that the scenario does not have, so shares of timely hand-ins from before do not compare with those since. |
| Liars | The one that keeps nothing also feigns amendments of pledges. Swallowed forks are recorded. | Their rates and aims stay. | No kinder. They mostly replay through three relays, which [favours the new limit](replays-on-the-road.md#left). |
| `surge` | Up to twice the capacity, every fork must get out. New options are off by default. | Nothing is eased. | Stricter. |
| `costbench`, row `target`; `BenchmarkRecall` | The row has the standard logs, and draws from a stock of 262,144 heads. The benchmark keeps its files open. | They are benchmarks. | Earlier figures of either do not compare. |

## What the reading of the product found

| Fault | Outcome |
|---|---|
| A client's round that began again under a new edition dropped the evidence that it had verified. | Fixed in 33679040. |
| A holder with a later pledge of the same life counted as agreeing to an amendment. An auditor that was resumed from a snapshot of its memory could so pledge a smaller tree. | Fixed in bb6f94db. As before, that shows only if the process has gone back by two pledges or more. |
| By arithmetic, liars could use up a carrier's share of paged heads at its exits, and honest heads were lost with theirs. | Exits have no such share since b372a128. |
