# The tests that changed for the waist

This is by a second reader, who wrote none of the changes. It covers the tests, liars and load generators of 3be3f6cb that had changed or gone by 7c7fc4ab, outside the packages of the store, custody and the judge.
It went by the diff, and then compared that with the authors' lists. The checker and the existing scenarios' files are unchanged. The reader ran the short successors, and no long test. Its own additions have had no second reading.

## Weaker, and restored

| Test | What changed | Verdict |
|---|---|---|
| `TestAFloodThatOvershootsItsHalfKeepsNobodyElseOut` (relay) | It had failed if a flood left no room for another client's unread heads. Now K481's mark excused all that befalls that client. The successor asked an empty mix. | Restored as `TestAFloodsSpareHeadsLeaveRoomForOtherClientsUnreadOnes`. If a flood's heads are counted against that room it fails, and the other two pass. |

## Looser, and staying so

| Test | What changed | Verdict |
|---|---|---|
| `TestTheHeapFollowsTheLoad` (daemon) | A quiet heap of 80 MiB may grow to 112, where it was 88. | No rule covers it. The row states the collector's setting, which d07d8ef0 changed on purpose to save CPU, so it cannot be restored without that. The rows of small heaps stay. |
| `TestAReplayedReceiptEndsNoOffer` (runner) | The last step allowed 5 s. It now allows 8 s for the next offer, and 1 s after that. | The old one was wrong: repeats were already 8 s apart, and at 3be3f6cb it fails if that step begins 2 s later. What it says of replays is unchanged. |
| The two long tests of `mixstudy` | They run the pool in place of the grid. The pool jumps every other step, and any auditor that tells now sees every tag. | Same limits, rates and seeds. They now bound the day's average, where the grid's held in every hour. The worst hour was K1000, and the pool has gone since. |

## Gone with their mechanism

| Test | Successor | Verdict |
|---|---|---|
| `TestTheExitIsEvenFromEveryRelayOfAnyGrid` (mix) | `TestAllRelaysDrawEvenlyFromTheSameCarriers`, `TestOverADayEveryRelayCarriesAsMuch` | As strict for a round's carriers and for a day. A draw from the whole pool is only held within a factor of two. |
| `TestACarrierThatIsDownClosesNoColumn` (mix) | `TestACarrierThatIsDownLeavesItsHeadsToTheRoundsOthers` | As strict. |
| `TestAnExitEndsNoHeadThatACarrierHasLetIn` (runner) | `TestARelayBeyondItsShareOfPagedHeadsGetsEveryReceiptAndItsForkDoesNotWait`, unchanged | There is no exit. The successor has the half about carriers. |
| `TestResultsAreGatheredOnlyWhereMostHeadsShareAFrame` (runner) | `TestResultsAreGatheredOnlyWhileHeadsShareFrames`, `TestOneSendersFloodMakesNoLoneHeadWaitForAWave` | As strict at a home. Neither shows that a flood spares a lone result the beat at a carrier, and it no longer does. |
| `TestOnlyItsExitOpensAnEnvelope` (mixstudy) | none | It tested the study's model of a hop that the product never had. |
| The grades of `keeps` in `TestWelcome`, `TestLessStrainNeverGivesAWorseWelcome` and `TestFloodersKeepTheRoadBusyAndNobodyElseOut` (relay) | `TestUnreadHeadsAreTakenOnlyAsTheRoadTakesThem`, and the restored test | Every row has its old answer on acknowledging. |

## As strict, or stricter

| Test | What changed | Verdict |
|---|---|---|
| `TestSlowRelaysWorkOnAtTwiceTheirCapacity` (sim) | The network is rated at 70 hand-ins a second, for 55. One mark went, and one fell from "always" to "sometimes". | A heavier load, and less is excused. |
| `TestALogThatAllowsTenRequestsAMinuteServesMostOfThem` (sim) | K981's mark excuses only the refusals. | Stricter. |
| `TestAHeadThatGotRetryUnreadIsMixedInSeconds` (intake) | Shorter junk, and at least 5,000 checks of it. | Stricter, in the same 4 s. |
| `startWithPages` (costbench) | Its wait of 15 s went. | Stricter. |
| `TestLyingRelayCannotTakeTheEvidenceFromJavaScript` (test/clients) | Its three relays have a URL each. | Follows the new rule on sites, which 99687860 names. Same assertions. |
| `TestWhatAPeerMaySend`, `FuzzFrames`, `TestTheLargestHonestMessagesArrive` (runner), and the forger in `chaos_test.go` (sim) | Offers for an exit go to a carrier. | Every stage that is left is covered, with as many bytes in a frame. The forger has two stages to try, for three. |
| `FuzzStreams`, `TestAnUnsentRequestIsNotOverwritten`, `TestAReplyThatKeepsArrivingIsNotSilence` (peer) | Their fixtures use the outbox. | Same faults and bounds. |
| `dropRelaysCopies`, `upgradedAfterFolding`, `TestMarksOfAnEarlierReleaseCountThoughTheLogHasTwoKeys` (sim), `BenchmarkRefill` (e2e), the rig's census and its liar `many-signers` | They follow the stores' new layout. | Same assertions. The first now checks that no head is left. |
| The rig's clients (load) | A head whose proof came with `retry` counts as taken. Clients whose relays are all down are counted. | The traffic is the same, and the share of heads let go can only fall. |
| `FuzzPage` (almanac), `TestARelayLearnsThatItsNeighbourIsBusy` (heartbeat), two tests of `source`, and the fixtures of `mix`, `runner` and `intake` | New names or signatures. | Same assertions. |

The reading also found [K1090](bugs/k1090-stalled-tags-meet-more-carriers.md), [K1091](bugs/k1091-sites-lower-the-liars-borne.md) and [K1092](bugs/k1092-a-ticket-that-was-no-text.md).

## After the reading

| Test | Change |
|---|---|
| `TestNoHoursPoolHasMuchMoreThanItsShareOfColluders` | Gone with the pool. `TestOverManyRoundsEveryRelayCarriesAsMuch`, which was `TestOverADayEveryRelayCarriesAsMuch`, shows that all relays carry evenly. No clock is among a draw's inputs. |
| `TestAllRelaysDrawEvenlyFromTheSameCarriers`, `TestARoundsHeadsShareFewCarriersAndTheNextRoundHasOthers`, `TestARoundsCarriersServeOnlyWhileItsHeadsLeave` | They no longer expect a pool. The first holds all draws within a fifth of even again, as the grid's test did, and tries a head with no round. |
| The tests of K1090, and of K1091 for rounds | Their marks are gone. K1091's is on a new test, of custody. |
| `TestALogThatIsSometimesSlowGetsFewHeadsPublishedAndHidesNoFork` | Marked as K1041, since its fix was taken out. The line's three tests of that fix went with it. |

A third reader checked these, by reading. It also found that the first fix of K1091 left the lull too short, and let an even split stop rounds. Both are mended.

## A sabotage that was not always reached

`TestTheCheckerNamesEachBrokenPromise/cut proofs short` failed once in CI: the checker saw no bad proof, since no answer had a proof. In about half of all starts, `tripwire`'s relays give hardly any in its seven seconds, probably for want of pollen.
That was so before: the sabotage went unseen in 2 of 12 runs at 3be3f6cb, and in 1 of 12 now. It now runs in `old-heads`, and must bring the same violation. There the checker named over 230 bad proofs in each of 8 runs.
Why the first proofs are late was not traced.

## What a second run of CI found

| Test | Cause | Change |
|---|---|---|
| `TestHeadsAboveAStaleCheckpointGetTheirVerdicts` | [An early request to the log](a-never-seen-head.md#taken-out-again) | None. That was reverted, with `TestAForkAheadOfItsLogWaitsForNoPoll` and the test in `served_test.go`. |
| `TestEmptyDisksDoNotRestoreEachOther`, in a fifth of its runs | A new disk said ready up to a second before it had a returned home's records. Relays' copies had probably hidden that. | None. It now takes them first, and 240 runs pass. |
| `TestARestartedRelayAnswersFromItsPagesWithNoAuditorInReach` | The test set its tap while nodes made calls. | The tap is set before they start, and counts from the same moment. |
| `TestLiarsCloseNoRoundWhileRelaysLeave` | A reader found that the second fix of K1091 shortened the lull while relays leave. | It also checks the lull. |
