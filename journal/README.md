# The journal

One file for each bug, and one for each key decision of the design, with what failed. This page lists the bugs.
Ids with K were known of the release b7e22d2, and those with N of the redesign and its fixes. Independent tests found the others: of the core (C, D), the clients (L, M) and the operator's tools (P).
A test's package is in brackets. The tests of open bugs are marked with `internal/machine/knownbug`.

## Open, wholly or in part

| Id | What happens | State | Test | Journal |
|---|---|---|---|---|
| K15 | After its receipt, an unresolved or conflicting head was on no relay | partly fixed: not once its log has filled its room at the relays | `TestAHeldHeadOutlivesAllAuditorsAndTwoRelays`; open: `TestALogThatOverflowsTheSafesShutsOutNoOtherLog` (sim) | [k15](k15-held-heads.md) |
| K21 | Honest heads were never proven to a client | partly fixed: with over five auditors, a client's own choice of them is not served | `TestAHeadIsProvenWhereCrowdsAreSlow`, `TestFullClientDropsAndRefusesNothing` (client), `TestATicketBringsWhatBecameOfEachHead` (relay), `TestTheWitnessedHeadsOfALogWithoutAURLAreProvenToClients` (sim), `TestPollenServesAClientsOwnChoiceOfAuditors` (pollen), whose case of eight auditors is expected to fail | [k21](k21-never-proven.md) |
| K25 | One auditor key cosigned two branches, or a smaller tree after a larger | partly fixed: a pledge is forgotten if every copy within reach is lost | `TestNewKeepersDoNotHideAnotherProcessesPledge` (pledge), `TestNoSmallerTreeIsCosignedAfterAnotherProcessHasPledgedALargerOne`; expected to fail: `TestAPledgeBindsThoughItsLastCopyIsOutOfReach` (witness) | [k25](k25-one-key-two-branches.md) |
| K28 | An honest log was reported as tagging | partly fixed: several stale first polls of a log without signed times | `TestAStaleFirstAnswerDatesNoHead`, `TestReplaysOfFoldedHeadsCountOnce`; expected to fail: `TestACacheThatStaysStaleGetsNoLogReported` (sim) | [k28](k28-honest-log-reported-as-tagging.md) |
| K30 | A tagging log was not caught | partly fixed: tags that nothing dates | `TestBackdatedTagsStayAtTheirHomesAndAreReportedIfDated`, `TestPollenIsNeverAHeadThatOnlyClientsBrought`; expected to fail in one case: `TestTooManyWitnessCallsGetALogWithoutAURLReported` (sim) | [k30](k30-tags-not-caught.md) |
| K31 | A restart, a lost disk or a clock step ended a report | partly fixed: a clock that is an hour off; the count of forks after a lost disk was not examined | `TestAReportOfTaggingOutlivesALostDisk`, `TestAWithheldProofIsReportedAlsoAfterRestartsAndUntilItComes` (sim); expected to fail: `TestAReportOfTaggingOutlivesARestartAndAStepOfTheClock` (judge) | [k31](k31-reports-that-end.md) |
| K38 | Other relays could read pending heads | partly fixed: not with three relays, or for a relay cut off from all others | `TestACustodianThatAloneCannotReachAnOwnerKeepsItsShare`; open: `TestNoneOfThreeRelaysOpensAnothersParcel`, `TestNoOtherRelayReadsTheHeadsOfOneThatIsOnlyCutOff` (custody) | [k38](k38-reading-parcels.md) |
| K44 | The mix's pool and a relay's disk grew without bound | partly fixed: with under three auditors relays never fold | `TestAFloodOfWitnessCallsNeverReachesARelaysDisk`; open: `TestARelayOfANetworkWithTwoAuditorsFoldsItsHeads` (sim) | [k44](k44-relay-growth.md) |
| K48 | With too few cores the network falls behind, and forks wait | open | `TestSixtyRelaySet`, `TestSmall` (scenarios) | [k48](k48-overload.md) |
| K54 | The clock was read once; cgo builds could pass 256 MiB; two editions under one serial split the network | partly fixed: the clock and the two editions are left | `TestAClockThatIsCorrectedAfterTheStartIsFollowed` (clock), `TestWhatAFullStoreTakesFromMallocIsAllowedFor` (kv), `TestTwoEditionsUnderOneSerial` (directory) | [k54](k54-editions-clock-cgo.md) |
| K55 | The docs of the release contradicted each other in 16 places | open: the pages were rewritten, and not yet checked against that list | none | none |
| K58 | Nobody independent had checked that the tests are as strict as before | compared; the journal lists what became looser | by reading | [k58](k58-strictness.md) |
| K61 | The checker excuses some broken promises | open | none | [k61 to k63](k62-seeds.md) |
| K62 | Seeds that failed were left out, and others cut | partly fixed: the seeds are back; two other easings stand | `TestLiarsBuryNothingInManyPlots` (sim) | [k61 to k63](k62-seeds.md) |
| K63 | Random faults slow no link and hang no disk | open | none | [k61 to k63](k62-seeds.md) |
| K64 | 49 addresses fill a crowd; a colluding first hop learns a head's relay; a rare head links a client | open: no fix keeps the other promises | `TestOnePartysAddressesMakeNoCrowdAroundAVictim` (mix) | [k64](k64-filled-crowds.md) |
| K65 | With too few clients, forks miss ten minutes | open: promise 4 requires it; the floor fell from 80 to about 20 hand-ins/s | `TestAHeadGetsOutInTenMinutesHoweverFewClientsCome` (mix) | [k65](k65-too-few-clients.md) |
| K66 | A malicious relay can acknowledge and drop | open: no fix can exist; it costs one round | `TestLyingRelayCannotTakeTheEvidence`, `TestRoundsRotateAcrossRestarts` (client) | [k66](k66-acknowledge-and-drop.md) |
| K67, L10 | Evidence stops at 4,096 pieces a log | partly fixed: a stranger can no longer use up the room, but the log can | `TestEveryForkOfAStormHasItsEvidence` (ledger) | [k67](k67-evidence-bound.md) |
| N3 | A restarted auditor under load takes over a minute to be ready | open | `TestTwoCoreSet`, `TestSixtyRelaySet` (scenarios) | [n3](n3-slow-to-be-ready.md) |
| M1 | Clients of the last release never get an old head proven by upgraded relays, fill up, and can then miss a fork | open: the changelog says to upgrade all clients first | `TestAnOldHeadIsProvenToAClientThatIgnoresTickets` (relay), expected to fail | [m1](m1-old-clients.md) |
| D1 | A backup or lost disk just after a witness call freezes the branch of a log without a url | open | `TestABackupFromBeforeTheLastWitnessCallDoesNotFreezeTheBranch` (sim) | [d1](d1-branch-behind-its-pledge.md) |
| D2 | After a log's key was replaced, an auditor on an empty disk took a fork for its branch | partly fixed: an auditor with no pledge | `TestAnEmptyDiskTakesNoForkForItsBranchAfterALogsKeyIsReplaced` (sim) | [d2](d2-branch-after-a-new-key.md) |
| D3 | An auditor that joins leaves honest heads of a retired log unresolved | open | `TestAnAuditorThatJoinsHasTheVerdictsOnARetiredLog` (sim) | [d3](d3-joiner-and-a-retired-log.md) |

[K58](k58-strictness.md) also lists the limits that the redesign added to the docs. Each counts as a bug. Those that no row here names have no test yet.

## Fixed

| Id | What happens | State | Test | Journal |
|---|---|---|---|---|
| K1 | Old heads were rationed, so honest traffic kept acknowledged forks from the auditors | fixed | `TestTwoCoreSet` (old-heads, log-idle), `TestSixtyRelaySet` (scenarios), `TestAForkFromMonthsAgoIsExposed`, `TestEightPacedAddressesDelayNoOldFork` (sim) | [k1](k1-rationed-old-heads.md) |
| K2 | A dead relay's old heads were rationed, and got no new copies | fixed | `TestAnOldEstateGetsNewCopiesAsDisksFail`, `TestAnEstateTooLargeForItsHeirGoesToFurtherOnes` (custody) | [k2](k2-heir-ration.md) |
| K3, C7 | Heads that only a removed relay or auditor had sent out reached no auditor | fixed | `TestAForkThatOnlyARemovedAuditorSawIsProven` (sim) | [k3](k3-departed-publisher.md) |
| K4 | A refilled auditor lacked heads, and later forks reached none | fixed | `TestAuditorsThatAllLoseTheirDisksGetTheSettledHeadsBackFromRelays` (sim) | [k4](k4-refill.md) |
| K5, P5, P6 | New disks and backups lost the hashes of folded heads | fixed | `TestWipingAuditorsInTurnLosesNoHash` (sim) | [k5](k5-hashes-lost.md) |
| K6 | A damaged manifest left a ready auditor without some heads for good | fixed | `TestADamagedManifestLeavesNoGap` (kv) | [k6](k6-damaged-manifest.md) |
| K7 | Replacing relays as the guide said lost an acknowledged fork | fixed | `TestReplacingRelaysAsSoonAsAllAreReadyLosesNothing` (custody) | [k7](k7-replacing-relays.md) |
| K8 | A relisted log did not get its evidence and heads back | fixed | `TestAnAuditorThatCaughtUpWhileALogWasUnlistedGetsItsForkAndHeads` (sim) | [k8](k8-relisted-log.md) |
| K9 | A node that could not take a directory went deaf, in silence | fixed | `TestAnAuditorThatCannotTakeADirectoryStillHearsForksAndSaysSo` (sim) | [k9](k9-deaf-without-directory.md) |
| K10 | A node whose syncs hang looked healthy, and a relay kept its lease | fixed | `TestAHungSyncEndsTheProcessAndSlowOnesDoNot` (kv) | [k10](k10-hung-disk.md) |
| K10 | A relay in a crash loop, or otherwise doing no work, kept its lease | fixed | `TestARelayThatLivesButDoesNoWorkLosesItsLease` (custody) | [k10](k10-lease-without-work.md) |
| K11 | A wiped relay on a slow link said ready, and never got its heads back | fixed | `TestAWipedOwnerOnASlowLinkIsReadyOnlyWithAllItsHeads` (custody) | [k11](k11-slow-link.md) |
| K12 | Heads of a removed key were passed on, filled the pool and hid a good copy | fixed | `TestAHeadOfARemovedKeyIsNotPassedOnAndHidesNoOtherCopy` (mix), `TestACopyUnderARemovedKeyReplacesNoneUnderAListedKey` (custody) | [k12](k12-removed-key.md) |
| K13 | A flood left a fork with `retry`, and kept nowhere | fixed | `TestNoFloodKeepsOutAHeadThatConflictsWithTheMirror` (sim) | [k13](k13-full-pool.md) |
| K14 | A rolling upgrade lost every fork | fixed | `TestANewAuditorAmongReleasedOnesGivesNoAllClear` (e2e) | [k14](k14-rolling-upgrade.md) |
| K16 | Two groups of auditors witnessed two histories, and no fork was reported | fixed | `TestTwoWitnessedHistoriesAreAForkThoughTheyShareNoSize` (witness) | [k16](k16-two-witnessed-histories.md) |
| K17 | A witness dropped a fork that it answered with 409 or 422 | fixed | `TestARefusedCallStillShowsItsFork` (witness) | [k17](k17-refused-calls.md) |
| K18 | Provable forks stayed unresolved, as after a lost tile or a rollback | fixed | `TestALogThatGoesBackOnAnotherBranchIsProvenToHaveForked`, `TestAForkIsProvenThroughAnotherPairWhenTheLinkToTheTipIsRefused`, `TestEveryShapeOfForkIsProvenOnEveryAPI` (sim) | [k18](k18-unresolved-forks.md) |
| K19 | Signed heads that other verifiers take were refused | fixed | `TestWhatOtherParsersTakeBecomesEvidence`, `TestACTHeadNeedsNoTrueLogID` (head), `TestALogIDOfZerosNamesNoLog` (intake) | [k19](k19-spellings.md) |
| K20 | A CT hand-in earned itself a 429 before its fork was read | fixed | `TestHeadsOfAnUnlistedLogDoNotHideTheLast` (intake) | [k20](k20-ct-neighbours.md) |
| K22 | The cron client offered a fork to nobody when anything else failed | fixed | `TestPollinateOffersItsHeadsWhateverElseFails` (cli), `TestHeadsAreOfferedWhenNothingCanBeWritten` (client), `TestLyingRelayCannotTakeTheEvidenceFromJavaScript` (clients) | [k22](k22-client-offers-regardless.md) |
| K23 | The client erased or misplaced a held head | fixed | `TestNoBitErrorErasesAHead`, `TestTheStateFileStaysWhereItWasOpened` (client) | [k23](k23-client-state.md) |
| K24 | An auditor on an empty disk took a client's head, or a lie, for its branch | fixed | `TestAnAuditorOnAnEmptyDiskTakesNoClientsHeadForItsBranch`, `TestALieAtTheFirstPollAfterALostDiskIsTheFork`, `TestALieAtTheFirstPollAfterARestoreIsTheFork` (sim) | [k24](k24-branch-after-a-lost-disk.md) |
| K26 | A list could add a key to a known log | fixed | `TestAStrangersListCannotAddAKey` (cli), `TestAListChangesAKnownLogOnlyWhenAsked` (loglist) | [k26](k26-list-adds-key.md) |
| K27 | Nodes said ready on a stale peer, or when removed or cut off | fixed | `TestANodeThatIsCutOffFromAllIsNotReady` (sim) | [k27](k27-false-ready.md) |
| K29 | An honest log was reported as withholding | fixed | `TestTilesThatComeBackInTimeAreNotWithheld`, `TestARetiredOrPrunedLogIsNotReported` (sim), `TestAPartialTilesAddressMayGiveTheFullTile` (source) | [k29](k29-honest-log-reported-as-withholding.md) |
| K32 | A restarted witness said that it had never cosigned | fixed | `TestARestartedWitnessNeverSaysThatItHasCosignedNothing` (witness) | [k32](k32-never-cosigned.md) |
| K33 | `verify` passed false evidence, and failed true evidence | fixed | `TestVerifyReadsOnlyTheDocumentedNames`, `TestVerifyReadsWhatJudgePrinted`, `TestVerifyReadsEveryFileThatCarriesEvidence` (cli) | [k33](k33-verify-fields.md) |
| K34 | A head signed with two listed keys kept one signature | fixed | `TestAHeadVerifiesUnderEachListedKeyThatSignedIt`, `TestASecondKeyMakesNoHeadTooLong` (head), `TestAHeadNamedByAnUnknownKeyIsNoForgery` (entry) | [k34](k34-two-keys.md) |
| K35 | No alert for a fork under a log's new key or within an episode; undelivered alerts were given up | fixed | `TestAForkUnderALogsNewKeyRaisesAnAlert`, `TestAStormOfForksIsOneAlertAnHourAndLeavesNoForkUntold` (alert) | [k35](k35-fork-alerts.md) |
| K36 | Nodes looked healthy with too little traffic, a fork or dead relays | fixed | `TestThePageGivesNoAllClearThatItCannotKnow` (statuspage), `TestStatusPage` (browser) | [k36](k36-false-health.md) |
| K37 | A lone head left on crowds that had ended before it came | fixed | `TestLateNewsFreesOnlyWhatCameBeforeTheRound` (mix) | [k37](k37-stale-crowd.md) |
| K39 | A relay published a head itself, and its timing and refunds showed pending heads | fixed (the store's cache as a timing channel is unmeasured) | `TestAProbeLearnsNothingFromAnswersOrTickets` (relay), `TestEveryRelayIsTheExitEquallyOften` (mix) | [k39](k39-signs-of-a-head.md) |
| K40 | The nginx example logged failed hand-ins and spooled large ones | fixed | `TestOddHandInsLeaveNoTraceOnTheSitesDisk` (nginx) | [k40](k40-nginx-traces.md) |
| K41 | A head of size 2^62 made every auditor spin | fixed | `TestHeadsOfTheLargestSizesStopNoAuditor` (sim) | [k41](k41-size-2-62.md) |
| K42 | Floods filled a node's memory, or shut hand-ins out | fixed | `TestFloodsNeitherFillARelayNorKeepClientsOut`, `TestFloodsOfTheLargestEvidenceFillNeitherRole` (floods), `TestFloodsStayWithinTheBoundAndEvictNobodyElse` (daemon) | [k42](k42-floods.md) |
| K43 | Idle connections used up a node's open files | fixed | `TestIdleConnectionsLeaveANodeItsOpenFiles` (floods), `TestUnfinishedHandshakesAreBoundedAndShutNoPeerOut` (peer) | [k43](k43-open-files.md) |
| K43 (peer port) | Unfinished handshakes had no bound | fixed | `TestUnfinishedHandshakesAreBoundedAndShutNoPeerOut` (peer) | [k43](k43-peer-handshakes.md) |
| K44 | Unprovable heads sent to a witness were stored at every relay | fixed | `TestAFloodOfWitnessCallsNeverReachesARelaysDisk` (sim), `TestRefusedHeadsOfALogWithoutAURLStayOffRelays` (witness) | [k44](k44-witness-flood.md) |
| K45 | An 8 KB answer made the client take over 700 MiB | fixed | `TestAnAnswerOfTinyValuesTakesLittleMemory` (client), `TestLyingRelayCannotTakeTheEvidenceFromJavaScript` (clients) | [k45](k45-answer-memory.md) |
| K46 | With hung keepers, witness calls waited 20 s for their 503 | fixed | `TestHungKeepersCostEachCallTwoSeconds` (witness) | [k46](k46-hung-keepers.md) |
| K47 | Cosigning or pollen stopped in silence | fixed | `TestCosigningResumesWhenALongPollIsCorrected`, `TestTheCosignaturesOfThousandsOfLogsComeInPages` (witness), `TestThePollenOfAnIdleCTLogIsRenewed`, `TestPollenComesBackWhenALogSignsItsStandingTreeWithANewKey` (sim) | [k47](k47-silent-stops.md) |
| K47 (keeper's serial) | Cosigning stopped in silence after a new keeper began at serial 1 | fixed | `TestANewKeeperMustNumberOn` (daemon) | [k47](k47-keeper-serial.md) |
| K48 (failed sync) | A failed sync ended in a fatal error of the runtime | fixed | `TestASyncThatFailsAsTheLogChangesEndsTheProcessInOrder` (kv) | [k48](k48-failed-sync.md) |
| K49 | A renewed certificate was not taken after `chown` | fixed | `TestAFileIsTakenOnceItCanBeRead` (daemon) | [k49](k49-certificate-after-chown.md) |
| K50 | SIGTERM cut requests off; SIGHUP ended a node | fixed | `TestASlowRequestOutlastsSIGHUPAndSIGTERM` (e2e) | [k50](k50-signals.md) |
| K51 | `poll_failing` stuck after a url was removed, and failures never slowed the polls | fixed | `TestALogWhoseURLIsRemovedHasNoFailingPoll` (sim), `TestLastingFailuresSlowThePolls` (mirror) | [k51](k51-failing-polls.md) |
| K52 | `logs import` failed as a whole on one entry | fixed | `TestACTKeyOfAnotherLogIsLeftOutInAnySpelling`, `TestEmptyListsAreLists` (loglist) | [k52](k52-import-fails-whole.md) |
| K53 | Killed clients left drafts of the state file | fixed | `TestDraftsOfKilledClientsAreRemoved` (client) | [k53-client](k53-client-state-drafts.md) |
| K53 (operator's tools) | `keygen` refused a folder that lost its key; a relay ignored its alert settings; a keeper change froze `quorum` | fixed | `TestKeygenReplacesOnlyWhatAFolderHasLost` (cli), `TestARelayUsesTheSinksThatAlertTestTries` (daemon), `TestAChangeOfKeeperKeepsOnlyAChosenQuorum` (directory) | [k53](k53-operator-tools.md) |
| K53 | The witness gave 422 to a stranger's bad size 0 | fixed | `TestABadEmptyTreeOfAStrangerIsNotJudged` (witness) | [k53](k53-witness-status.md) |
| K56 | Uploads held open took a hand-in's room | fixed | `TestUploadsHeldOpenLeaveRoomForAHandIn`, `TestWaitingTicketsAndLongHeadsLeaveRoomForAHandIn` (intake) | [k56](k56-room-for-hand-ins.md) |
| K57 | A small shortage starved the busiest relay, and failed CI | fixed; a large one is K48 | `TestACrowdedRoadStarvesNoRelay` (mix) | [k57](k57-starved-relay.md) |
| K59 | No independent check had malicious relays, overload and faults together | fixed: three runs of 20 relays with one liar, load spikes and 170 faults passed, before most of these fixes | the rig | none |
| K60 | A figure against etcd came from one better run | fixed: [performance](../docs/performance.md) gives all three runs | none | none |
| N1, P4, P7 | A look-up denied a head that silent homes or the other side of a partition had | fixed | `TestNoSideOfAPartitionDeniesAHeadOfTheOther` (home) | [n1](n1-denied-across-a-partition.md) |
| N2, C4, P2 | Replacing auditors, each once the last was ready, lost old heads | fixed | `TestWipingAuditorsInTurnLosesNoOldHeadAndDelaysNoLaterFork` (sim) | [n2](n2-ready-before-copies.md) |
| C1 | One failed link between two auditors stranded the forks of quiet relays | fixed | `TestAFailedLinkBetweenAuditorsStrandsNoQuietRelay` (mix) | [c1](c1-split-count.md) |
| C2 | One auditor that could not reach a log kept forks unproven, and got the log reported | fixed | `TestAHomeThatCannotReachTheLogHidesNoForkAndGetsNoLogBlamed` (sim) | [c2](c2-blind-home.md) |
| C3, P3 | `sign` let three auditors go at once, which lost heads | fixed | `TestAStepRemovesAtMostTwoAuditors` (directory) | [c3](c3-removing-auditors.md) |
| C5 | A fork that auditors only held was lost with their disks (K15 on real processes) | fixed | `TestAHeldHeadOutlivesAllAuditorsAndTwoRelays` (sim) | [k15](k15-held-heads.md) |
| C6 | Replays of one public fork shut every other head out of a relay | fixed | `TestAFloodOfUrgentHeadsKeepsNoCrowdOut` (fair) | [c6](c6-fork-replays.md) |
| C8 | A kill during a witness call froze the branch of a log without a url | fixed | `TestACrashBeforeThePledgeDoesNotFreezeTheBranch` (witness) | [c8](c8-frozen-branch.md) |
| C9 | A quiet relay whose two auditors were cut off from the others never released | fixed | `TestARelayWhoseAuditorsAreBothCutOffFromTheOthersTakesAStandIn` (feed) | [c9](c9-auditor-pair.md) |
| L1 | The JavaScript client took a spelling that relays refuse | fixed | `TestJavaScriptVerifiesAsGoDoes` (clients), `TestVerifyReadsEveryFileThatCarriesEvidence` (cli) | [l1](l1-js-spelling.md) |
| L2 | A second report with the same first head was dropped | fixed | `TestTwoReportsThatBeginWithOneHeadAreBothKept` (sim) | [l2](l2-evidence-dropped.md) |
| L3 | Evidence under a former key hid new forks from clients | fixed | `TestTheBriefListHasAForkUnderTheLogsPresentKey` (ledger) | [l3](l3-stale-brief.md) |
| L4 | A log with long heads blinded its victim and filled a relay's memory | fixed | `TestEvidenceInAnAnswerIsBounded` (relay) | [l4](l4-long-answers.md) |
| L5 | Pollen froze when witness calls ran ahead of the log's checkpoint | fixed | `TestPollenFollowsACheckpointThatLagsBehindTheWitnessCalls` (sim) | [l5](l5-pollen-behind-witness-calls.md) |
| L6 | `check` failed a healthy relay of a network with over 256 logs | fixed | `TestTheHandInFitsHoweverManyLogsThereAre` (checkup) | [l6](l6-check-many-logs.md) |
| L7 | An auditor on an empty disk took a known fork of a retired log for its branch | fixed | `TestAnAuditorOnAnEmptyDiskKeepsTheBranchOfARetiredLog` (sim) | [l7](l7-retired-log-branch.md) |
| L8 | Heads of an unlisted log kept a client's fork from every relay | fixed | `TestHeadsOfAnUnlistedLogDoNotUseUpTheRelaysPatience` (client) | [l8](l8-unlisted-heads.md) |
| L9 | The JavaScript client did not notice two of its own heads conflicting | fixed | `TestLyingRelayCannotTakeTheEvidenceFromJavaScript` (clients) | [l9](l9-js-own-heads.md) |
| P1 | After an upgrade with one or two auditors, their lost disks lost what the release had acknowledged | fixed | `TestWhatTheReleaseAcknowledgedOutlivesTheOnlyAuditorsDisk` (e2e) | [p1](p1-upgrade-few-auditors.md) |
| P8 | With one of four relays dead and one new, auditors were never ready | fixed | `TestHalfOfTheRelaysDisksAreEnoughAndWithFewerTheAuditorNamesTheSilent` (feed) | [p8](p8-never-ready.md) |
| P9 | The steps for a lost keeper key failed after an earlier hand-over | fixed | `TestReadersFollowHandOversAndDropTheOldKey` (directory) | [p9](p9-lost-keeper-key.md) |
| M2 | A waiting cron client locked its next run out, so a forked head was not kept | fixed | `TestPollinateKeepsItsHeadWhileAnEarlierRunWaits` (cli), `TestAWaitingRoundAndTheNextRunBothKeepTheirResults` (client) | [m2](m2-long-lock.md) |
| M3 | The nginx example hid the site's own requests from its log | fixed | `TestTheSitesOwnRequestsAreLogged` (nginx) | [m3](m3-nginx-site-log.md) |
| M4 | Following a step of the clock raised a false `quiet` alert | fixed, by undoing that part of K54 | `TestAClockThatIsCorrectedAfterTheStartIsFollowed` (clock) | [m4](m4-following-the-clock.md) |
| first-seen | A wiped auditor dated a fork before it had come | fixed | `TestFirstSeenOutlivesALostDisk` (sim) | [first-seen](first-seen-too-early.md) |
| rivals-twice | Two rivals of one size were sometimes listed as two forks | fixed | `TestRivalsOfOneSizeAreOnePieceInEitherOrder` (ledger) | [rivals-twice](rivals-twice.md) |
| unlucky-walks | A test of the way up failed by chance | fixed | `TestUpstreamLeadsToAnAuditorDespiteALiar` (feed) | [unlucky-walks](unlucky-walks.md) |

## The scripts of the known bugs, before these fixes

Each script that shows a known bug was run once on the redesign (731bd34), with its trigger and as a control. An `OK` counts only if the script still reached its trigger, which the bug's own file judges.

| Result | Scripts |
|---|---|
| showed the bug | `auditor/adopt-fork`, `auditor/keepers`, `auditor/two-branches`, `auditor/two-processes`, `auditor/witness-tags`, `clients/answer-memory`, `clients/bad-file`, `clients/chdir`, `clients/ct-idle-pollen`, `clients/ct-neighbours`, `clients/full-disk`, `clients/judge-output`, `clients/never-proven`, `clients/never-proven-hour`, `clients/no-state`, `clients/once-refused`, `clients/own-auditors`, `clients/slow-log`, `clients/state-damage`, `clients/verify-fields`, `operator/alert_after_new_key`, `operator/cert_after_chown`, `operator/keeper_serial_restarts`, `operator/relisted_log`, `operator/restored_auditor_loses_heads`, `operator/sigterm_cuts_request`, `operator/slow_poll_sticks`, `record/hashes-lost`, `relay/heir-loss`, `relay/removed-key-shadow` |
| could not run | `operator/deaf_on_failed_save`, `operator/hung_disk_looks_healthy`, `relay/stale-crowd` |
| `OK` | `auditor/adopt`, `auditor/adopt-folded`, `auditor/outage`, `auditor/refold`, `auditor/relist`, `auditor/retired`, `auditor/rolling`, `auditor/split`, `auditor/stale`, `clients/never-proven-new-relays`, `operator/damaged_store_hides_heads`, `operator/departed_publisher`, `operator/keeper_key_rolling`, `operator/one_lease_is_too_short`, `operator/url_removed_report_sticks`, `record/folded-replay`, `record/heir-ration`, `record/never-proven`, `record/outage-over`, `record/relisted-log`, `record/removed-relay`, `record/rolling-wipe`, `record/sole-auditor`, `record/witness-branch`, `relay/descriptors`, `relay/heir-ration`, `relay/left-publisher`, `relay/removed-key`, `relay/removed-key-pool`, `relay/slow-link`, `relay/stalled-disk` |

All controls printed `OK`, but for `clients/no-state`, which showed its bug, and `relay/stale-crowd`, which could not run.
