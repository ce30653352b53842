# The tests that were eased before a584703

A reading of the commits between d59e502 and a584703 listed 31 tests, scenarios and rules that had been eased, twelve of them after a failure.
Most were run again in their first form, and somebody else then read this page against the history. This is where they stand.

## Restored

| Test | What is back |
|---|---|
| `TestOverloadMakesNoWorkAndHidesNoFork` and its twin of 480 nodes | Every fork is judged, and the backlog must drain with three copies. Only in part: the marks K331 and K332 let four of five old forks take 80 s for 20, and 0.1% of heads lack copies. The phases are still shorter than at first. |
| `TestACrowdedRoadStarvesNoRelay` | 160 heads a second. It is still expected to fail for K89: 2,423 of 34,524 heads are late. The race detector still skips it. |
| `TestHeadsFindTheOneRelayInReach` | Only in part: it logs a miss of 40 s as K220, and fails at ten minutes. |
| The test of K105 | `TestNoHeadIsAcknowledgedFromAPageJustAfterItsHoldersAreLost` has no wait. |
| `TestWipingAuditorsInTurnLosesNoOldHeadAndDelaysNoLaterFork` | 1 s for each copying call. |
| `behindSlowUplink` | Two minutes after the link recovers. |
| `TestAReplayedReceiptEndsNoOffer` (runner) | 5 s; 300 runs passed. |
| `TestAtTenTimesAnyPaceClientsAreServedSoonOrTurnedAwayAtOnce` | Turns of 1 ms, within 0.8 s where the first form allowed 1 s. |
| `TestFloodersKeepTheRoadBusyAndNobodyElseOut`, `TestLessStrainNeverGivesAWorseWelcome` | Both, with their first limits, on today's rule of admission. |
| The checker's ML-DSA cosignatures | They are verified. The record has the auditors' keys. |
| R1, A4 | Each has a test again ([R1](bugs/r1-stall-presses-the-brake.md), [A4](bugs/a4-slow-restart.md)). |

## The first form fails, and an open bug stands for it

K196, M1 and the six turns have no marked test.

| Test | Bug |
|---|---|
| `two-cores/ml-dsa` at 200 a second | K196 |
| `zones/zone-lost` and `zones-in-turn` with a share of 0.999 | K216 |
| `TestLiarsWinNoMoreTurnsThanTheBusiestRelay`: six times a quiet relay's turns | K89. The busiest gets 5.2 times as many. |
| The checker's excuse for a head that came and went while look-ups were held up | K111. Such a head counts as not judged. Without the excuse a correct run fails whenever the observer is slow. |
| `TestAThiefsHeadUnderARemovedKeyGetsNoLogReportedOrUnwatched` without a pin | K200 |
| `TestTheParcelsOfAReleaseOutliveAnUpgrade` without its wait | K142 |
| Upgrades from, and clients of, the versions before b7e22d2 | M1, S8, W6 |

## The first form asks for something else than the product must do

| Test | Why it stays |
|---|---|
| `TestShortOutagesDoNotAddUpForAHeadAheadOfTheCheckpoint` with a checkpoint that stands still | The log is not reported then either, but the head gets proven, so the test does not reach its trigger. |
| `TestAnAuditorThatWasAwayTakesNoForkForItsBranch` with two of three away | Its setup needs one auditor of three to cosign a first head, which would allow two branches. |
| `TestASlowUrgentRoadGetsFewRepeatsButSoon` with 90% | It gets 78%: for a fifth of each trip no head is old enough to be repeated. The second reader found that no reason against 90%. |
| The checker's excuse for an unresolved head whose root an auditor keeps | The head was proven and folded, and the root is all that folding promises ([K111](bugs/k111-folded-unseen.md)). |
| Three tests that let a node be ready beside a silent one | They now check the copies themselves, or stop both other homes. One no longer checks that an unready node names the silent one. |
| The marked tests of I6 and Q8 | An operator may not replace the disk of a node that says it is unready. |
| `TestInheritedHeadsAreInCustodyAgain` | Parcels whose key is gone stay while their owner may return ([K222](bugs/k222-parcels-without-a-key.md), with its own test). |
| `TestRecoveredHeadsDoNotWaitAsOneClient`, `TestAnInboxIsSwampedOnlyIfItFailsMostPeersUnderLoad` | Their road is gone. The first lives on in `TestAdoptedHeadsComeOnceUnlessTheyBecomeUrgentAndDoNotWaitAsOneClient`. |

## Not run again

The first marked tests of K30 and C11; today's has another trigger. `TestFloodingRelaysLeaveTheQuietOnesNoBacklog` for all relays.
The three loosened rules of `surge`, the three of the outside check, whose program is gone, and the last sweep's 60 s over many machines.

## Changed since, because they failed by chance

`TestAProbeLearnsNothingFromAnswersOrTickets` compared one pair of heads, whose random ways differed by over two beats in one run of 150. It now compares 24 pairs.
A second reader planted delays, and found that form blind to 125 ms for all twins, and to 1 s for one. So the mean must now be within one beat, and the last heads within eight. It also hands them in one by one, and [sees every planted leak](bugs/k841-probe-blind-to-lone-heads.md) that the one pair saw.

`TestSurvivesHonestQuirks` has a mark for [K225](bugs/k225-hashes-late-under-all-quirks.md) in one case.

`flood-replay` no longer runs beside other scenarios, which is an easing. It runs once alone with all its limits, and once on five cores with a mark for [K48](bugs/k48-overload.md) on its exposure.
