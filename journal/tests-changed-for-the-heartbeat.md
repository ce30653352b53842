# The tests that changed for the heartbeat

This is a second reading, by a model that wrote none of the changes. It covers each test, scenario, liar, load generator and checker of f30f5db8 that had changed or gone by 8240b09b.
It went by the diff, and then compared that with the authors' lists. Of the new tests it read the successors and some others. Those that it added have had no second reading themselves.

A test may change for a new rule, or give way to one as strict. The new rules are:

- **Heartbeat:** a public head is durable on words under two seconds old, with two to spare. Without those, the relay asks at once.
- **Whole almanac:** every relay keeps every page that fits. None is placed, promised or leased.
- **Three minutes:** a relay acknowledges three minutes of its road's work, where it was 30 s.
- **Slow is not gone:** repair begins only when a peer is gone.

## Weaker, and staying so

| Test | What is no longer required | Rule |
|---|---|---|
| `TestWelcome` (relay) | Once three minutes of ordinary heads are acknowledged, as on a stalled road or late in an outage, most heads that get `retry` are not mixed. There used to be 150 s more room for them. An old fork among them waits unread, or needs its client's next try. | Three minutes |
| `TestFloodersKeepTheRoadBusyAndNobodyElseOut` (relay) | 120 s of heads may wait beside flooders, where it was 60 s. | Three minutes |
| `TestHandInsOfAnOrdinaryRelayShareTheirRecounts` (feed), deleted | It allowed nine rounds a second for 40 hand-ins. `TestARelayWithClientsAsksOnceASecondHoweverManyTheyAre` allows one, but only with the margin. Under five relays there is none, and each hand-in may start a round, up to 50 a second. | Heartbeat |
| `TestAPageCountsByTheRelaysOfTheNewEdition` (sim), once `TestNewRelaysAreAskedBeforeAPageCountsUnderTheirEdition` | A page goes on counting through a new edition. It used to stop until relays had promised it again. | Whole almanac |

## Weaker at first, and mended

| Test | What was wrong | Now |
|---|---|---|
| `TestAFloodThatOvershootsItsHalfKeepsNobodyElseOut` (relay) | K481's mark had come to excuse more: beside a flood, another client's heads were not even mixed. | The product mixes them again, and the assertion is back. |
| `TestALongBacklogStillLetsInAThirdOfThePace` (relay) | It was deleted with its mechanism, though the new rule keeps each client's share. | Both are back, and the test is unchanged. |
| `TestCustodyFreesNoHeadOnTheWordOfHoldersWithADamagedPage` (sim), deleted | K171's mark went with it, but the bug stays. `TestNoHeadIsAcknowledgedOnTheWordOfHoldersWithADamagedPage` passes because a small almanac is scrubbed within its 45 s. | `TestNoHeadIsAcknowledgedFromAPageThatIsDamagedBetweenTwoScrubs` shows K171, and is marked. |
| `TestARelayFarPastItsCapacityReadsAForkBeforeItHangsUp` (intake) | It is stricter, but K181's mark went while the bug stays for TLS. | Its old form is `TestARelayWithTLSReadsAForkBeforeItHangsUp`, marked. That has a listener without a porch, and no real TLS. |
| `TestAHeadFromAPageGoesUpUnlessItsHoldersAreHeardAgain` (relay), deleted | No successor checked that custody frees nothing on a silent holder's old word. `TestAPublicHeadThatNeighboursHaveLostIsSealedAndGoesUp` could pass on another head's receipt. | `TestCustodyFreesNothingOnWordsFromBeforeAFailedRound` (heartbeat) is new, and the other requires that a head is mixed. |
| `TestAPageCountsByTheRelaysOfTheNewEdition` (sim) | It passed even if a relay that the edition had dropped still counted. | `TestARelayThatAnEditionDropsCountsNoLonger` (heartbeat) |
| `TestFoldingLosesNoFork` (sim) | Its disks now take no page, since pages hide that a head was folded. Nothing tried folding with pages. | `TestFoldingIntoPagesLosesNoFork` plays the same seeds with them. |
| The simulated overloads (sim), new | K48 excused every goal of all eight. | Each names the goals that it misses. Several still do. |

## As strict, or stricter

| Test | Change | Rule or successor |
|---|---|---|
| `TestARoundSeesEachKindOfLossAtOnce`, `TestARoundPassesSilentNeighbours`, `TestARoundThatWaitsForAnOpenCallHasTimeForItsOwn`, `TestManyHandInsDoNotPileUpBehindARound` (feed) | "Recount" became "round". The times are the old constants' values. Any loss now ends in a seal, so the first no longer tells kinds of loss apart. | Heartbeat |
| The rest of feed's `copies_test.go`, `beat_test.go`, `FuzzPeerMessages` | The same times, as many keys or more, and one more case. | Heartbeat |
| `TestEveryRelayLearnsWhoIsAbsent`, `TestPollsHaveTheAbsentOnlyWhenTheyChange` (feed) | Deleted with the lists. | `TestTheDoorNoticesLostHoldersWithoutTheEditor`, `TestASilentLossIsCountedForTwoSecondsAtMost` |
| `TestOtherCallsShowASilentAuditorMissingSooner`, `TestASilentAuditorIsMissedAsSoonAsWithoutRests` (feed) | The timeout goes to the table of peers. The same 5 s. | Slow is not gone |
| All that use `isAnsweredFromAPage` (sim) | It makes a real hand-in, where it read a flag. | Heartbeat |
| `TestOnlyHoldersAndBusyRelaysHavePages` (sim), `TestARelayFetchesOnlyThePagesThatPay` (library) | The opposite is now the rule. | `TestEveryRelayGetsAPageWithOrWithoutClients`, `TestARelayWithoutClientsFetchesEveryPageAndRefusesALiars` |
| `TestAPageStopsCountingWhenTooFewRelaysPromiseIt` (sim) | At once, where it had two minutes. | `TestAPageStopsCountingWhenTooFewRelaysHaveIt` |
| `TestPagesStopCountingWhenNoAuditorRenewsTheLease`, `TestLostHoldersAreReplacedLongBeforeTheNextRenewal` (sim) | The same times. The page may be found, but must not count. | `TestPagesDoNotCountAtARelayThatIsLeftAlone`, `TestAPageThatLosesItsHoldersGetsNewOnesOrStopsCounting` |
| `TestAWipedHolderGetsItsPagesFromAuditorsThatHaveRestarted`, `TestAnEditorThatIsCutOffGivesUpNoPage` (sim) | A new name; two leases written as an hour. | Whole almanac |
| `TestAQuietRelayDoesNotCountHoldersThatAreBackWithoutThePage` (sim) | It first waits until all have the page, where it slept 10 s. | Whole almanac |
| `TestAFullRoomPromisesTheNewestPagesAndKeepsItsWord` (library) | A notice takes the promise's place. | `TestAFullRoomKeepsTheNewestPages`, `TestOnlyAnAuditorCanGiveAPageAndOnlyOneThatVerifies` |
| The two tests of scrubbing (library) | They call one turn directly. The first also checks the heartbeat. | Whole almanac |
| `TestLessStrainNeverGivesAWorseWelcome`, `TestAFloodBetweenTwoCrowdsKeepsNobodyElseOut` (relay) | The same room of 600 heads. The first no longer varies the trickle. | Three minutes |
| `TestOneAddressThatFloodsBetweenRoundsKeepsNobodyOut`, `TestAForkThatTheMirrorRefutesAfterItsRetryPassesTheBacklog` (sim) | Twice the flood; a longer backlog. The same limits. | Three minutes |
| `TestLaterHeadsOfOtherLogsKeepNoBusyLogsHeadForFiveMinutes` (backlog) | K180's mark is gone, with the same load and limit. | Fixed |
| `TestAHandInThatFindsNoMemoryIsStillMixed` (intake) | It counts heads, where it counted calls of one head each. | Itself |
| `TestRulesAndManualNameTheRealMetrics` (daemon) | A histogram's buckets, sum and count share one explanation. | Itself |
| `TestAnotherFormatIsRefusedAndLeftAlone`, `TestEarlierFormatsOpenWholeAndAreMarked6` (kv) | The store's format is 6. So the unknown one is 7, and 5 must open whole. | No new rule, but as strict |
| The tests of upgrades (e2e) | They also start from f30f5db8. | Stricter |
| Tests and fixtures in judge, road, peer, blobs, custody, backlog, intake, almanac and costbench | They follow new names and types, or gain a check. | Themselves |

## The rig

No scenario of f30f5db8 has changed, and no verdict of the checker.

| Change | Verdict |
|---|---|
| The liars echo the asker's own list (`frames.Boast`), where they said yes to each key. | As strong against an honest relay, and they now claim pages too. The lie takes one more round trip. Nothing showed that it is believed, so `TestALiarsBoastIsTakenForACopy` does. |
| `load.round_trip` gives a `large` relay's proxy more connections. | Kinder to the result: fewer hand-ins wait in the driver, and the relay gets more at once. It is off by default, and only six new scenarios in `scenarios/sites` set it. Their figures do not compare with older ones. |
| `expect.look_up_later` puts off the checker's look-ups. | Kinder: the nodes are spared that work, and the checker cannot see how early a head got out. It is off by default, and only the new `two-cores/apart.toml` sets it. |
| The clients resolve a name once, and cache no rare old head. | Not kinder. Relays get the same heads on as many connections. |
| A hand-in that was never sent no longer goes through the tickets' accounts. | Not kinder. It added zeros there, and still counts as unanswered. |
| A history has all 120 days by default, and ends about 30 s before an agreed start, where it was three minutes. | A kinder start, and the one that the whole almanac is meant to give. Mature figures from before and after differ for this reason too. |
| The rig binds a history without checking most of its own Ed25519 signatures. | The pages are the same. |
| The surge case `one-relay` wants 90% of the capacity, where it wanted 80%. | Stricter. |
| CI gives each simulated overload one thread. | It matches only new tests, whose time is simulated. |

## Breaking the product

Each row is one changed line, and one run of the nearest tests. The whole suite was not run on any.

| The break | Tests that failed | After this reading |
|---|---|---|
| A head from a page always has its copies. | 11 in sim | |
| A head that neighbours do not confirm is acknowledged unsealed. | 10 in sim, but not `TestAPublicHeadThatNeighboursHaveLostIsSealedAndGoesUp` | That one too |
| A word never gets old. | 2 in heartbeat | |
| The quorum allows for no liar. | 2 in heartbeat | |
| A young fork that the mirror refutes waits its turn. | 1 in sim | |
| A relay that an edition has dropped still counts. | None | 1 in heartbeat |
| Custody believes words from before a failed round. | None | 1 in heartbeat |

No test sets the wall clock apart from the monotonic one, so that half of a word's age is unchecked.
Every test that `docs/promises.md` and this journal's index name exists.
The notes in `bugs/` on K105, K170, K239, K748 and K960 keep their tests' old names. The tables above give the successors.

## Former names

| At f30f5db8 | Now |
|---|---|
| `TestARecountSeesEachKindOfLossAtOnce` | `TestARoundSeesEachKindOfLossAtOnce` |
| `TestARecountPassesSilentNeighbours` | `TestARoundPassesSilentNeighbours` |
| `TestARecountThatWaitsForAnOpenCallHasTimeForItsOwn` | `TestARoundThatWaitsForAnOpenCallHasTimeForItsOwn` |
| `TestManyHandInsDoNotPileUpBehindARecount` | `TestManyHandInsDoNotPileUpBehindARound` |
| `TestAWipedHolderGetsItsPagesFromAuditorsThatHaveForgottenTheLease` | `TestAWipedHolderGetsItsPagesFromAuditorsThatHaveRestarted` |
| `TestEarlierFormatsOpenWholeAndAreMarked5` | `TestEarlierFormatsOpenWholeAndAreMarked6` |
