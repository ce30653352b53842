# The journal

This folder has a file for [each key decision](decisions.md) of the design, with what failed, and `bugs` has one for each bug. This page lists the bugs.
[Where the time goes](where-the-time-goes.md) has the runs at full size, and further pages have the tests that changed with [the heartbeat](tests-changed-for-the-heartbeat.md), [the door](tests-changed-for-the-door.md), [the store](tests-changed-for-the-store.md) and [the waist](tests-changed-for-the-waist.md).
Ids up to K67 were known of the release b7e22d2, up to K82 of d59e502, and up to K291 of a584703. Independent tests of that release and of its fixes found the later ones; [what those fixes cost](cost-of-the-fixes.md) has a page of its own. Those with N are of the redesign and its fixes. Independent tests found most others: of the core (A, C, D, E, J, O, T, V), the clients (B, L, M, F, S) and the operator's tools (I, P, Q).
Stricter checks found those with R, and following leads or testing fixes those with G, H, U, W, X, Y and Z. A test's package is in brackets. The tests of open bugs are marked with `internal/machine/knownbug`.

## Open, wholly or in part

| Id | What happens | State | Test | Journal |
|---|---|---|---|---|
| K1081 (rest) | A proven head that a cut-off home stored just before it crashed gets a later receipt, and stays at three auditors and no relay | open | expected to fail: `TestAHeadThatAHomeKeptAloneBeforeItCrashedReachesItsRelays` (home) | [K1081](bugs/k1081-heads-in-no-segment.md) |
| K1041 | Under overload, an honest log's slow answers send its heads to every auditor as unresolved, which slows them further | open: a fix leaked tags (K1090), and was taken out | expected to fail: `TestALogThatIsSometimesSlowGetsFewHeadsPublishedAndHidesNoFork` (sim) | [a slow log](a-slow-log-got-more-work.md) |
| K1091 (rest) | Where honest relays share URLs, far fewer than 5% of the relays can open or lose parcels | partly fixed: rounds bear them, up to half of the URLs | expected to fail: `TestATwentiethOfTheRelaysHasNoOwnersKeyWhereTheOthersShareURLs` (round) | [K1091](bugs/k1091-sites-lower-the-liars-borne.md) |
| K981 | A log that allows ten requests a minute and says `Retry-After: 1` refuses about ten for each answer | open: one fix was tried | expected to fail: `TestALogThatAllowsTenRequestsAMinuteServesMostOfThem`, with too short a pause (sim) | [under load](logs-under-load.md#open) |
| K951 | A site that cannot call out, and has an auditor but no crowd, keeps its forks until it can | open; no fix tried | expected to fail: `TestAForkGetsOutOfASiteThatHasAnAuditor` (sim) | [K951](bugs/k951-a-site-with-an-auditor.md) |
| K942 | A retired log has no pollen once it is listed again, if its auditors left while it was unlisted | open; no fix tried | expected to fail: `TestThePollenOfARetiredLogOutlivesAuditorsThatLeaveWhileItIsUnlisted` (sim) | [K942](bugs/k942-pollen-of-a-relisted-log.md) |
| K941 | A report of withholding is gone for one `withholding` after a sole auditor's new disk, or new disks in turn while the log is unlisted | open; no fix tried | expected to fail, for the sole auditor: `TestAReportOfWithholdingOutlivesASoleAuditorsDisk` (sim) | [K941](bugs/k941-withholding-after-a-new-disk.md) |
| K933 (rest) | If a Sigsum key is listed bare too, readers that know only its host's name miss the fork (caused by K933's fix where that name is `key`) | open; no fix tried | expected to fail: `TestAReaderThatKnowsOnlyTheHostsNameOpensTheNetworksHead` (test/clients) | [K933](bugs/k933-key-under-two-names-got-the-hosts.md) |
| K932 (rest) | On a shared storage, if another network's round comes between an edition that unlists a head's key and the own network's next round, only the other tells that the head is set aside | open | expected to fail: `TestTheHeadsOwnNetworkTellsThatItIsSetAsideAfterAnother` (test/clients) | [K932](bugs/k932-another-network-used-up-set-aside.md) |
| K922 | Many relays that leave together with full backlogs stay unready until those have left | open; no fix tried | expected to fail: `TestLeaversFindTheRoomThatTheyHadBeforeAtThoseThatStay` (custody) | [K922](bugs/k922-leavers-share-one-pool.md) |
| K886 | In a long run on full cores, restarted auditors stayed away for minutes | open; cause not found | none | [K886](bugs/k886-unready-in-a-long-run.md) |
| K882 (rest) | A misled home's copy that came before the log's first evidence is not proven until somebody looks it up | open | expected to fail: `TestAForkedCopyThatCameBeforeTheLogsFirstEvidenceIsProven` (sim) | [K882](bugs/k882-a-misled-first-home.md) |
| K861 (rest) | A dark log's pollen ends if its last head had reached half of the auditors, and those get new disks | open | expected to fail: `TestThePollenOutlivesNewDisksWhenHalfOfTheAuditorsHaveALaterHead` (sim) | [K861](bugs/k861-half-have-the-last-head.md) |
| K860 (rest) | While a log misleads an auditor for longer than the window, heads of that fork are at only two auditors | open | expected to fail: `TestAMisledAuditorKeepsTheHeadsThatOthersCallConflicting` (sim) | [K860](bugs/k860-folded-on-a-fork.md) |
| K808 | While a log signs with two keys, a stripped signature keeps its fork from clients that pin that key | open; no fix tried | expected to fail: `TestAStrippedSignatureKeepsNoForkFromClientsThatPinItsKey` (ledger) | [K808](bugs/k808-a-stripped-signature.md) |
| K807 (rest) | The documented `verify` command reads only the first page of a log's forks, and warns of that | open | expected to fail: `TestTheDocumentedVerifyCommandFindsAForkOnALogsSecondPage` (cli) | [K807](bugs/k807-verify-of-one-page.md) |
| K743 (rest) | On a shared storage, a network's first round tells once that the others' earlier heads are set aside | open; cannot be told from a replaced keeper | expected to fail: `TestJavaScriptClientsOfTwoNetworksMayShareAStorage` (test/clients) | [K743](bugs/k743-two-networks-on-one-storage.md) |
| K572 (rest) | A true head that is accused for want of a proof conflicts for good, if its key is unlisted and its log has grown | open | expected to fail: `TestATrueHeadUnderAnUnlistedKeyConflictsNoMore` (client) | [K572](bugs/k572-accused-under-an-unlisted-key.md) |
| K472 (rest) | With `--no-fetch` and several private Rekors in a root, the fork of one that signs under another name is missed if no head of it is held | open | expected to fail: `TestARekorsShardInUseIsKnownWithoutAHead` (cli) | [K472](bugs/k472-shards-that-the-state-names.md) |
| K330 (rest) | A site that cannot call out keeps its forks if fewer key holders than make a key are outside | open | expected to fail: `TestAForkGetsOutOfASiteThatHasAllRelaysButOne` (sim) | [k330](bugs/k330-site-makes-its-own-copies.md) |
| K243 (rest) | One relay can backdate the evidence of a removed log at a node that catches up | open | expected to fail: `TestOneRelayCannotBackdateTheEvidenceOfARemovedLog` (ledger) | [k243](bugs/k243-misdated-evidence.md) |
| K197 (rest) | While one of three auditors is away, a relay fills its budget and then answers only `retry` | open | expected to fail: `TestFullRelaysBesideALostAuditorTakeHeadsOrSayWhyNot` (sim) | [K197](bugs/k197-full-relay-goes-on-pulling.md) |
| K179 (rest) | A relay's restart forgets its crowd so far, so a fork is late | open: no fix keeps addresses off the disk | expected to fail: `TestARelaysRestartForgetsNoneOfItsCrowd` (sim) | [K179](bugs/k179-restart-forgets-a-crowd.md) |
| K735 | A relay's TLS ticket links the rounds of a JavaScript client | open | allowed to fail: `TestNoTLSTicketLinksTheRequestsOfJavaScriptClients` (test/clients) | [k735](bugs/k735-tls-tickets.md) |
| K700 | On full cores, relays took slow custodians for dead and sent their backlogs again and again; sixty relays collapsed | partly fixed: that loop is cut, but at full size that is shown only in simulation, and clients' retries and a healing still add load (K48) | `TestSlowCustodiansAreNotSentABacklogAgainAndAgain`, `TestANetworkSendsLittleMoreWhenItsCustodiansAreSlow` (custody; the second is long) | [K700](bugs/k700-custody-resends-its-backlog.md) |
| K641 (rest) | Dormant heads of dozens of logs, or of several that filled a relay together, fill it until its operator acts | open | expected to fail: `TestDormantHeadsOfAnyNumberOfLogsLeaveRoom` (custody) | [K641](bugs/k641-dormant-heads-fill-a-relay.md) |
| K198 (rest) | While the road stalls, each liar's heads can take 2 MiB at a hop. Nothing enforces the shares of the store, mirrors and peers | open | expected to fail, for the heads: `TestTheHeadsOfAllSendersShareOneRoomWhileTheRoadStalls` (flow) | [K198](bugs/k198-liars-fill-a-hop.md) |
| K189 (rest) | A witness call with a signed fork keeps auditors on it if the log has no url, or a quorum has cosigned it. An auditor that has cosigned a fork needs a new key to cosign that log again, and on a growing log also to judge it | open | expected to fail: `TestAStrangersWitnessCallKeepsNoAuditorOnAForkOfALogWithoutAURL` (sim) | [k189](bugs/k189-kept-on-a-fork.md) |
| K174 (rest) | Three auditors' disks at once still take a head whose receipt is under 2 s old, one that full relays have dropped, and settled heads' hashes | open: two fixes for the 2 s were built and backed out | expected to fail: `TestAProvenHeadOutlivesHomesThatAreLostAtItsReceipt`, `TestAHeadThatRelaysHadNoRoomForExposesItsRivalAfterItsHomesLoseTheirDisksAtOnce` (sim) | [K174](bugs/k174-three-homes-lost.md) |
| K172 (rest) | With 5% liars and two crashes, 0.59% of networks of 400 relays can lose acknowledged heads | open | expected to fail: `TestAHeadOutlivesTwoCrashesAtTheUnluckiestRelayOfFourHundred` (custody) | [K172](bugs/k172-one-liar-more.md) |
| K171 | A relay vouches for a damaged page until it next reads that whole: at a start, or within three hours among 4 GiB | open | expected to fail: `TestNoHeadIsAcknowledgedFromAPageThatIsDamagedBetweenTwoScrubs` (sim) | [K105](bugs/k105-page-just-after-loss.md) |
| K613 (rest) | With over five auditors, a log with several keys can get one more budget for a past hour at the upgrade | open | expected to fail: `TestMarksOfAnEarlierReleaseAddUpThoughTheLogHasTwoKeys` (budget) | [k613](bugs/k613-upgrade-splits-a-count.md) |
| K378 (rest) | A restored auditor stays at its old tip, if the log is dark and no node can link that tip. It is unready, and says so | open: no node has the hashes that a fix needs | expected to fail: `TestABackupThatNobodyLinksToItsPledgeIsNotReady` (sim) | [k378](bugs/k378-backup-while-dark.md) |
| K288 (rest) | A log that refuses most polls at random can show a `poll_error` for minutes | open | allowed to fail, in about one run of 100: `TestALogThatRefusesSomeRequestsSeldomShowsAPollError` (sim) | [k288](bugs/k288-refused-polls-are-repeated.md) |
| K481 | A flood that fills the six minutes keeps other clients out | open: two fixes played on the backlog made acknowledged heads late | expected to fail: `TestAFloodThatOvershootsItsHalfKeepsNobodyElseOut` (relay) | [k481](bugs/k481-flood-beyond-its-half.md) |
| K434 | Once a busy log had shut down, no new auditor or disk got ready (caused by K236's fix) | partly fixed: a successor keeps only one auditor's last hashes of a retired log | `TestAuditorsAreReplacedAfterABusyLogHasRetired` (sim) | [k434](bugs/k434-last-tips-of-a-retired-log.md) |
| K385 | A CT log's origin changes when its address gets another key | open | `TestACTLogKeepsItsOriginWhenItsAddressGetsAnotherKey` (loglist) | [k385](bugs/k385-renamed-ct-log.md) |
| K375 | The upgrade from store format 2 takes withholding reports back | open: that store lacks what a sound fix needs | `TestAReportOfWithholdingOutlivesTheUpgradeOfAStoreOfFormat2` (sim) | [k375](bugs/k375-upgrade-clears-withholding.md) |
| K351 | One 429 with a long `Retry-After` got an honest log reported | fixed, but for a log that still refuses after 11 minutes, or takes over a minute to begin an answer | `TestOneLongPauseGetsNoIdleLogReported`, `TestALogThatKeepsToTheEndOfItsPauseIsNotReported` (sim); none for the rest, which looks like withholding | [k351](bugs/k351-one-long-pause.md) |
| K332 | After an overload of 480 nodes, the last heads can take over a minute more than the backlog's work | open | `TestOverloadOf480NodesMakesNoWorkAndHidesNoFork` (sim) | [k332](bugs/k332-last-heads-of-a-backlog.md) |
| K331 | On a full road an old fork can miss the simulation's 20 s (also at a584703; no promise broken) | open; no fix tried | `TestOverloadMakesNoWorkAndHidesNoFork` (sim) | [k331](bugs/k331-slow-trips-on-a-full-road.md) |
| K271 | A policy's key verified no note of a log with a bare ECDSA key | partly fixed: treepollen reads it back right; other programs still get only the CT key, as the format allows one line a key | `TestAPolicyTakesAllThatABareKeySigns`; marked: `TestAPolicysLineAloneVerifiesTheNotesOfABareKey` (head) | [k271](bugs/k271-policy-bare-key.md) |
| K250 | Relays that could call only each other kept their leases and their forks | partly fixed: K330 is left | `TestASiteThatCannotCallOutLeavesItsHeadsToItsHeirs` (sim) | [k250](bugs/k250-no-way-out.md) |
| K225 | A log that spoils 70% of its answers can have its hashes copied over a minute late | open | allowed to fail: `TestSurvivesHonestQuirks` (mirror) | [k225](bugs/k225-hashes-late-under-all-quirks.md) |
| K223 | docs/promises.md states two rules that K181 and K171 break | open until those are fixed: the rules stand, and the page names the breaks | none of its own: those of K181 and K171 | [contradictions](contradictions.md) |
| K220 | A relay that reaches only one of 400 others can need over 40 s to find it, with no known bound | open: did not show in 80 runs | allowed to fail: `TestHeadsFindTheOneRelayInReach` (mix) | [k220](bugs/k220-one-relay-in-reach.md) |
| K219 | CI met its 25 minutes only with warm caches | open | none: a figure of speed | [ci-time](ci-time.md) |
| K216 | A client that names its own relays, all in a lost zone, gets no acknowledgement. If all that answer have an old directory, a head under a new key is refused | open | expected to fail, for a part: `TestAHeadUnderANewKeyOpensThoughAllRelaysHaveAnOldDirectory` (client) | [sites](sites.md#a-lost-zone), [threat-model](../docs/threat-model.md#limits-of-exposure) |
| K215 | The median acknowledgement takes 114 ms, against about 16 at d59e502, and a core takes 5,400 new heads a second against 8,200 | open | none: a figure of speed | [performance](../docs/performance.md) |
| K214 | The goals for cost are missed: a cold hand-in takes 2.7 ms for 1.5, a mature one 0.4 ms for 0.3, and a core serves about 7,000 a second for 10,000 | open | none: a figure of speed | [performance](../docs/performance.md) |
| K213 | Goals at full size are missed: the peak costs 0.47 ms a hand-in for 0.3, a cold hand-in 5.7 for 2.5, and with a zone lost 97.6% are acknowledged in 2 s | open | none: a figure of speed | [where the time goes](where-the-time-goes.md) |
| K212 | A quorum of auditors that cosigns a hidden branch makes a client let go of its forked head | open | expected to fail: `TestAQuorumThatCosignsAHiddenBranchCannotTakeAVictimsHead` (client) | [k212](bugs/k212-quorum-on-a-hidden-branch.md) |
| K211 | Public ports have no defence against floods from many addresses. Lying holders can turn their almanac pages off | open | expected to fail, for the first: `TestIdleConnectionsFromManyAddressesCloseNoSlowClientsUpload` (intake) | [threat-model](../docs/threat-model.md#limits-of-operation) |
| K210 | Behind an outgoing proxy, the guard on a log's redirects does not stop DNS rebinding. `logs import` asks whatever addresses a list has | open | expected to fail, for the first: `TestARedirectsNameThatChangesItsAddressLeadsNoProxyInside` (source) | [threat-model](../docs/threat-model.md#limits-of-operation) |
| K209 | A former keeper's stolen key convinces whoever has not seen the hand-over. A change of keepers that was given up stays valid. A node's old key counts while it overlaps | open | expected to fail, for a part: `TestAFormerKeepersKeyConvincesNoClientThatCanReachTheHandOver` (client) | [k209](bugs/k209-former-keepers-key.md) |
| K208 | Whoever silences honest carriers for 2 s raises the liars' share of first hops. A relay that hears of a round late stands out | open | expected to fail, for the first: `TestSilencingHonestCarriersGivesALiarNoLargerShareOfFirstHops` (mix) | [mix](../docs/mix.md#limits) |
| K207 | Smaller leaks: `/v1/heads` and the almanac show which old heads came, a home's question tells the log, a parcel's size hints at ML-DSA, `retry` and credit show activity, and carriers learn a backlog's length | open | expected to fail, for a part: `TestAnAuditorDoesNotShowWhichOldSizeCameOnceItsHeadIsFolded` (sim) | [k207](bugs/k207-roots-show-old-sizes.md) |
| K206 | The processor's cache makes a head from a page about 4 µs quicker just after another client has brought it. The tile caches are not measured | open; a slow disk shows nothing now | measured by `TestALookUpTakesAsLongWhoeverCameBefore` (library, with `TREEPOLLEN_TIMING=1`) | [look-up](page-look-up.md) |
| K205 | Places on the ring can be steered: by a false zone, by a name that d59e502 listed, or by a keeper that draws again | open | expected to fail, for the keeper: `TestAKeeperCannotDrawAJoinersPlaceAgainUntilItLikesIt` (directory) | [threat-model](../docs/threat-model.md#the-chances-of-custody) |
| K204 | Fifty addresses at 22 of 400 relays, or 22 liars, close rounds at will. After a lull, one liar can choose when a lone head leaves | open | expected to fail, for a part: `TestTheSameFiftyAddressesAtSeveralRelaysCloseNoRound` (mix) | [k204](bugs/k204-rounds-at-will.md) |
| K203 | Hundreds of nodes on one machine take 35 to 45 s of all its cores to start | open | none: a figure of speed | [the-beat](the-beat.md) |
| K202 | A client's state grows while a log withholds. Above 256 auditors there is no full pollen, so one with its own choice of them may never let go | open | expected to fail, for a part: `TestTheStateStaysSmallWhileALogWithholds` (client) | [k21](bugs/k21-never-proven.md) |
| K200 | Cosigning of a log stops until an operator acts, if two processes with one key followed two branches, or a thief's head was cosigned (K357) | open | expected to fail, for a part: `TestAPinAfterATheftNamesTheRemedyThatBringsCosigningBack` (witness) | [loose-chains](loose-chains.md), [g9](bugs/g9-polled-past-a-removed-key.md) |
| K199 | An auditor can stay unready while most auditors are dead. While three are dead, `/v1/heads` cannot say that a head is nowhere. With no auditor, hand-ins end in `retry` | open | expected to fail, for a part: `TestARestartedAuditorGetsReadyWhileMostAuditorsAreDead` (sim) | [k199](bugs/k199-unready-beside-dead-auditors.md) |
| K196 | At 200 ML-DSA hand-ins a second on two cores, relays fall behind for good, lose their leases, and take about 300 MiB for their 256 | open | none: it shows only on real, full cores | [ml-dsa](ml-dsa.md) |
| K195 | Auditors have no disk budget, so a log that withholds and signs without end fills their disks. A log can make every node keep 1 GB of evidence. A removed log's hashes stay for good | open | expected to fail, for a part: `TestALogThatWithholdsCannotFillAnAuditorPastItsDiskBudget` (sim) | [k195](bugs/k195-auditors-have-no-budget.md) |
| K193 | Canaries miss a relay that spares them, drops only some heads or lies in tickets, and understate an old fork's time under overload | partly fixed: a restart clears no dropper | `TestARelayThatDropsStaysNamedWhenTheOnlyAuditorRestarts` (sim); none for the rest | [k193](bugs/k193-restart-clears-a-dropper.md) |
| K190 | A log without a url can get two cosigned branches, by two first calls that both extend its pin, or if all holders of a departed auditor's pledge lose their disks before its successor starts | partly fixed: a vote outlives its voter's disk | `TestAChosenFirstHeadOutlivesTheDiskOfAVoter`; expected to fail: `TestTwoFirstCallsThatExtendAPinBeginOneBranch`, `TestADepartedAuditorsPledgeOutlivesDisksLostInTurn` (sim) | [k190](bugs/k190-two-first-branches.md) |
| K188 | Relays refuse outsized heads, so their holder must make the evidence, and cannot if the log withholds. Clients fetch no piece over 320 KiB | open | expected to fail, for a part: `TestAnOutsizedHeadOpensAsRelaysOpenHeads` (head) | [formats](../docs/formats.md#outsized-heads) |
| K187 | Some forks are held but not proven: one larger than the public tree, an old one whose log withholds, and those of the smallest trees without tiles | open; the holder gets an error once the log is reported | expected to fail, for a part: `TestAnOldForkIsProvenThoughItsLogHasBegunToWithhold` (sim) | [k187](bugs/k187-held-but-not-proven.md) |
| K186 | With 4 to 6 relays, acknowledged heads wait while only one is up | open: by reasoning, no fix keeps a parcel from one custodian | expected to fail: `TestTheLastOfFourRelaysGetsAnAcknowledgedForkOut` (sim) | [k186](bugs/k186-heirs-that-cannot-take-over.md) |
| K185 | A head that begins to conflict while it rests in custody is not moved ahead. Where over a fifth of offers vanish, a burst's last heads leave slowly | open | expected to fail, for the first: `TestAHeadThatBeginsToConflictInALongBacklogGoesAhead` (mix) | [road-switch](road-switch.md), [road-flow-control](road-flow-control.md) |
| K184 | Across a split, a one-way path through two relays took 226 s, and longer ones can pass ten minutes | open | allowed to fail: `TestAOneWayPathThroughFortyRelaysCarriesEvidenceInTenMinutes` (feed, long) | [threat-model](../docs/threat-model.md#limits-of-exposure) |
| K183 | With all nodes on one core, receipts nearly stop after a partition heals, and take most of a minute to recover | open | none: it shows only on real, full cores | [mending-from-memory](mending-from-memory.md), [floor](one-pool-and-the-floor.md#what-keeps-the-marks) |
| K182 | One liar that floods auditors can take half their time. Over 6,400 heads a second that one log does not answer for slow all logs | open | expected to fail, for the first: `TestOneOfFourRelaysTakesLittleOverAQuarterOfAFullRoad` (runner) | [K182](bugs/k182-one-relay-takes-half.md) |
| K181 (rest) | A relay far past its capacity closes TLS connections unread, also those that bring a fork | open | expected to fail: `TestARelayWithTLSReadsAForkBeforeItHangsUp` (intake) | [retry](retry-must-not-multiply.md) |
| K178 (rest) | At full size a heal fills all machines for ten seconds, and forks take up to 23 s. A cold network is late for 40 s after its peak | partly fixed: both recover by themselves, and 1,000 nodes pass | none: the scenarios need many machines | [where the time goes](where-the-time-goes.md), [full-scale](full-scale.md) |
| K175 | `sign` assumes that all nodes are up and ready. An unsafe edition from a backup still spreads from a node that is as far behind | partly fixed: other nodes refuse the file; a peer cannot tell the rest from a forced push | `TestAnEditionFromAnOldBackupIsNotTakenFromANodesFolder` (daemon); expected to fail: `TestAnEditionFromAnOldBackupIsNotTakenFromAPeer` (nodedir) | [k175](bugs/k175-unsafe-edition-from-a-file.md) |
| K173 | A node on a backup says ready without what only silent nodes have, if all that answer are old too | open: its file shows that it looks like a power cut with one dead node | expected to fail: `TestABackupIsNotReadyWithoutAHeadThatOnlyASilentAuditorHas` (sim) | [K173](bugs/k173-backup-passes-for-whole.md) |
| K163 | Slow first start beside a liar | its one known cause is fixed (K249); the 330 starts were not repeated | `TestACustodianThatIsCutOffFromALiveOwnerWaitsForNoHeir` (custody) | [k249](bugs/k249-heirs-of-a-live-owner.md) |
| K145 (rest) | Past 2,048 pieces of evidence for a log, a new disk may get fewer back if it has a piece that its source lacks, or only relays to ask. A piece may return with another second head | open | expected to fail: `TestWhoeverHasReadALongListHasAsManyPieces` (ledger) | [evidence](bugs/evidence-in-another-order.md) |
| K100, K130, K134 (rest) | A proven head can show as unresolved: while no home with its link answers, at a new auditor if the log has gone back and only one other had polled the head, and at a restored auditor until its review | open | expected to fail: `TestAProofToAnUnpublishedTipCountsWhileItsHomeIsDown`, `TestANewAuditorKnowsAHeadThatOnlyOneOtherHadPolledBeforeTheLogWentBack`; allowed to fail: `TestAReadyAuditorOnANewDiskListsNoProvenHeadAmongTheUnresolved` (sim) | [k83](bugs/k83-led-onto-a-fork.md), [k82](bugs/k82-one-request-a-second.md), [k134](bugs/k134-restored-verdicts.md) |
| K97 (rest) | While a log that lied to one auditor stays dark, every auditor calls that head consistent | open | expected to fail: `TestWhileALogIsDarkOnlyTheAuditorThatItLiedToCallsTheForkConsistent` (sim) | [k189](bugs/k189-kept-on-a-fork.md) |
| K85 (rest) | Parcels that only a few custodians have wait until their wiped owner's link has taken them in: 280 s at 5 KB/s | open | expected to fail: `TestParcelsThatFewCustodiansHaveDoNotWaitForTheirWipedOwnersSlowLink` (custody) | [custody-second-look](custody-second-look.md) |
| K84 (rest) | An erased key share stays in its holder's files for two minutes, and in backups for good. With 4 to 6 relays, a kept parcel's shares cannot be erased. A stolen relay key opens kept parcels | open | expected to fail, for a part: `TestARelaysStolenKeyOpensNoParcelThatWasFreed` (custody) | [custody-files](custody-files.md), [custody](../docs/custody.md#limits) |
| K82 (rest) | A log that allows one request a second is judged in up to 52 s, against 41 s at b7e22d2 | open | allowed to fail: `TestALogThatAllowsAllAuditorsOneRequestASecondHasItsHeadsJudged` (sim) | [k82](bugs/k82-one-request-a-second.md) |
| K76 (rest) | Public pages stay green while one relay's own heads are stuck. A liar can hide its problem, or keep auditors' pages yellow | open | expected to fail, for the first: `TestARelayWhoseOwnHeadsAreStuckShowsOnThePublicPages` (sim) | [k76](bugs/k76-green-while-stuck.md) |
| K73 (rest) | `Add` gives a bystander no error for a later head of a branch that it knows to be forked | open | expected to fail: `TestAddWarnsABystanderOfALaterHeadOfTheHiddenBranch` (client) | [k73](bugs/k73-add-hid-a-known-fork.md) |
| K72 (rest) | A client that runs no round between a fork and its log's removal never hears of the fork | open | expected to fail: `TestAClientHearsOfAForkWhoseLogWasRemovedBetweenItsRounds` (client) | [k72](bugs/k72-removal-ends-alarm.md) |
| K69 (rest) | Colluding key holders can open a live relay's parcels in 0.04% of networks of 400. Under 80 relays, one zone or operator can have enough shares | open | expected to fail, for a part: `TestFivePercentOfRelaysOpenNoParcelWhereverTheyStand` (custody) | [custody-zones](custody-zones.md) |
| K68 (cost) | After a lapse, 6 to 9 relays see the pending heads, and in about a third of lapses one is a liar | open | expected to fail: `TestALapseShowsAHeadToNoMoreThanThreeRelays` (custody) | [k68](bugs/k68-lying-heirs.md) |
| K61, K111 (rest) | The checker cannot see the loss of a few heads outside its sample, the number of copies, an early release in a busy network, or a hang under a minute | open | expected to fail, for a part: `TestTheCheckerSeesAnEarlyReleaseInABusyNetwork` (check) | [checker](../docs/checker.md#what-it-cannot-see) |
| K54 (clock) | After a large step of its clock a node is wrong for 15 to 30 minutes. A wild step that most auditors share is followed, and folds heads early | open | expected to fail: `TestACorrectedClockIsFollowedInTenMinutes`, `TestAWildStepThatAuditorsShareForAnHourIsNotFollowed` (daemon) | [k54](bugs/k54-editions-clock-cgo.md) |
| K30, C11 (rest) | A log that tags with undated or falsely dated old heads is neither reported nor refused | partly fixed: it reads `unknown`. No rule can tell it from a replay | expected to fail: `TestALogThatTagsWithOldHeadsIsReported` (sim) | [k30](bugs/k30-tags-not-caught.md) |
| C14 (rest) | Heads behind a stand-in can be short of copies until the next epoch | open: a fix was built and backed out | expected to fail: `TestACustodianThatReturnsKeepsItsStandInUntilItHasTheNext` (custody) | [c14](bugs/c14-stand-ins.md) |
| F10 (rest) | After a lost disk, auditors can count more forks than before | open | expected to fail: `TestANewDiskThatWasCutOffCountsNoMoreForks` (sim) | [F10](bugs/f10-forks-listed-again.md) |
| I6 (rest) | Heads under a lost key go to no new disk, and their last holder tries one head of each arc. A lost log's hashes beyond the pledge count only once the log answers | open | expected to fail, for the new disk's heads: `TestANewDiskGetsTheHeadsUnderAKeyThatTheDirectoryHasLost` (sim) | [I6](bugs/i6-disks-while-unlisted.md) |
| U3 (rest) | A relay can keep a backlog that its uplink cannot carry in ten minutes, since the link's trial stops growing at a backlog of 80 to 330 MB | open | expected to fail, by the trial's size alone: `TestAnUplinkThatPassesItsTrialCarriesAnyBacklogInTenMinutes` (custody) | [u3](bugs/u3-slow-uplink.md) |
| U3 (cost) | A flood of valid heads can cost a live relay on a slow link its lease. Its heirs then read its pending heads, with no crowd | open | allowed to fail: `TestAFloodOnASlowUplinkShowsNoPendingHeadToHeirs` (sim) | [u3](bugs/u3-slow-uplink.md) |
| M1, S8, W6 | Closed only by ending support: clients of b7e22d2 fill up and can miss a fork. In an upgrade, old and new nodes do not talk, so forks wait for its end | open | expected to fail, for a part: `TestAClientThatIgnoresTicketsGetsItsOldHeadProven` (relay) | [m1](bugs/m1-old-clients.md) |
| K159 | On full cores, an edition starts an overload that outlasts it | open: a serving node paces its pulls, and two changes to `Keep` brought no gain | none, since it needs real cores; `zones/third-replaced` with 40 nodes at 350 a second on three cores | [K159](bugs/k159-an-edition-lifts-every-brake.md) |
| K142 | An auditor that restarted soon after a network's founding waited for a dead relay | fixed, unless d59e502 founded it or the auditor lost its disk in those seconds: then it cannot know | `TestAnAuditorCountsTheNewDisksBesideWhichItCaughtUp` (feed) | [k142](bugs/k142-half-founded.md) |
| K141 | At full size, a slow log multiplies the auditors' work, and can take one past its 1 GiB | fixed in the simulation and among 12 auditors, and not run at full size; each auditor still checks and stores every unresolved head | `TestASlowLogGetsEachQuestionOnceAndFewAtATime`, `TestAFloodAtASilentLogIsHeldEverywhereAndHoldsUpNoOtherLog` (sim) | [slow log](a-slow-log-got-more-work.md), [one line](heads-that-wait-for-their-log.md) |
| K48 | With too few cores the network falls behind, and forks wait | partly fixed: at twice the capacity no old fork is lost while the spool has room. Reading and resetting connections leaves one relay 40 to 95% of its capacity, refuted forks are lost from four times a mature one's, and a cold network on one core had not recovered 90 s after two minutes at ten times | expected to fail: single goals in `surge_goals_test.go` (sim); allowed to fail: `TestFloodReplayOnItsShareOfCores` (test/scenarios) | [k48](bugs/k48-overload.md), [simulated](simulated-overload.md), [spool](spooling-unread-heads.md), [floor](one-pool-and-the-floor.md#what-keeps-the-marks) |
| K132 | An auditor keeps a lying relay's heads without a bound | open | expected to fail: `TestARelayCannotBringAnAuditorUnstampedHeadsWithoutEnd` (home) | [gaps](store-gaps.md) |
| K89 | A small shortage starves the busiest relays, and a slow door kept a burst's first clients waiting | the door is fixed; the road partly: the busiest relay is 39 to 45 s behind, and was 67 | expected to fail: `TestACrowdedRoadStarvesNoRelay` (mix); `TestTheFirstClientsOfABurstAreServedWithinASecond` (intake), `TestAHeadThatIsDrawnAgainKeepsItsPlace` (flow) | [k89](bugs/k89-shortage.md) |
| K70 | After a burst or an outage, the backlog sustained itself | partly fixed: it shrinks, but near capacity the busiest relay drains too slowly (K89), and on one core the store's mending after a partition held up the drain (no test) | `TestALateReceiptCountsOnce` (flow), `TestOverloadMakesNoWorkAndHidesNoFork` (sim) | [switch](road-switch.md), [cases](overload-cases.md) |
| K28 | An honest log was reported as tagging | partly fixed: stale polls with neither signed times nor HTTP dates | `TestAStaleFirstAnswerDatesNoHead`, `TestStaleFirstAnswersOfDifferentSizesDateNoHead`, `TestReplaysOfFoldedHeadsCountOnce`, `TestACacheThatGoesStaleInMidRunGetsNoLogReported`; expected to fail: `TestACacheThatStaysStaleGetsNoLogReported` (sim) | [k28](bugs/k28-honest-log-reported-as-tagging.md) |
| K58 | Nobody independent had checked that the tests are as strict as before | compared, and what was looser without need is restored; the `full-*` scenarios were not run again | `TestUnresolvedHeadsMustReachEveryAuditor`, `TestOnlyTheLossOfAllThreeHomesExcusesAnOldHead` (check) | [k58](bugs/k58-strictness.md) |

[K58](bugs/k58-strictness.md) also lists the limits that the redesign added to the docs. Each counts as a bug. Those that no row here names have no test yet.

## Limits

The [threat model](../docs/threat-model.md#what-no-design-avoids) argues that no design avoids what is left of these. For most that is not shown in full, so they count as open.

| Id | What happens | State | Test | Journal |
|---|---|---|---|---|
| T2 | A new auditor that was restarted before its first pledge never cosigned while a holder was dead | fixed while any node that answers has the cosignature | `TestARunThatPledgedNothingLeavesTheKeyNew`, `TestAWaitForTheLastCopyOfAPledgeShowsAsAProblem`; expected to fail: `TestAPledgeBindsABackupFromBeforeTheFirst` (witness) | [t2](bugs/t2-restart-before-the-first-pledge.md) |
| K38 | Other relays could read pending heads | partly fixed: not with three relays, where the fix lost forks and was undone, or for a relay cut off from all others, where no fix can exist | `TestACustodianThatAloneCannotReachAnOwnerKeepsItsShare`; open: `TestNoneOfThreeRelaysOpensAnothersParcel`, `TestNoOtherRelayReadsTheHeadsOfOneThatIsOnlyCutOff` (custody) | [k38](bugs/k38-reading-parcels.md) |
| K64 | 49 addresses fill a crowd; a colluding first hop learns a head's relay; a rare head links a client | open: no fix keeps the other promises | `TestOnePartysAddressesMakeNoCrowdAroundAVictim` (mix) | [k64](bugs/k64-filled-crowds.md) |
| K65 | With too few clients, forks miss ten minutes | open: promise 4 requires it; the floor is about 20 hand-ins/s | `TestAHeadGetsOutInTenMinutesHoweverFewClientsCome` (mix) | [k65](bugs/k65-too-few-clients.md) |
| K66 | A malicious relay can acknowledge and drop | open: it costs one round | `TestLyingRelayCannotTakeTheEvidence`; open: `TestARelayThatAcknowledgesAndDropsCostsNoRound` (client) | [k66](bugs/k66-acknowledge-and-drop.md) |
| K67, L10 | Evidence stops at 4,096 pieces a log | open: no fix can exist, and the design requires a bound; a stranger cannot use up the room | `TestAStormOfForksIsBoundedAndDelaysNoOtherLog` (sim); expected to fail: `TestEveryForkOfAStormHasItsEvidence` (ledger) | [k67](bugs/k67-evidence-bound.md) |
| F8 | Forked CT heads that Google's library verifies were refused | partly fixed: MD5 and SHA-1 stay refused | `TestBytesAfterACTHeadsSignatureHideNoHead`, `TestACTHeadSignedWithAnotherHashIsTaken` (head), `TestBothClientsTakeIrregularHeadsAlike` (clients); expected to fail: `TestACTHeadSignedWithABrokenHashIsTaken` | [f8](bugs/f8-ct-signatures.md) |
| J5 | A log that is pruned past the auditors' tip is followed no further | open: no proof exists | expected to fail: `TestALogThatIsPrunedPastTheTipIsFollowed` (mirror) | [j5](bugs/j5-pruned-past-the-tip.md) |
| W4 | Three kinds of refused proof were not compared later, so provable forks were missed | partly fixed: a head keeps only 8 refused proofs, and a proof is compared with those of the nearest 32 heads on each side only | `TestARefusedProofIsComparedWithWhatComesLater` (sim), `TestRepeatedCallsStoreFewLinksAndNoneInTheRecord`, `TestARefusedProofBehindManyOpenHeadsIsHeldAgainstTheGrownMirror` (judge); expected to fail: `TestNoNumberOfRefusedProofsCrowdsOutTheOneThatShowsAFork` (judge) | [w4](bugs/w4-refused-proofs-missed.md) |
| K54 (editions) | Two editions under one serial split the network | a limit where the later would remove or move over two relays or auditors | `TestNodesWithTwoEditionsUnderOneSerialComeTogether` (editions), `TestTwoEditionsUnderOneSerial` (directory) | [k54](bugs/k54-editions-clock-cgo.md) |

## Fixed

| Id | What happens | State | Test | Journal |
|---|---|---|---|---|
| K1082 | Homes gave relays no proven head from before an upgrade | fixed | `TestHomesGiveRelaysTheHeadsOfAnEarlierRelease` (home) | [K1081](bugs/k1081-heads-in-no-segment.md) |
| K1081 | A proven head that a cut-off home had stored reached no relay after its later receipt | fixed unless the home crashes | `TestAHeadThatACutOffHomeKeptFirstReachesItsRelays` (home) | [K1081](bugs/k1081-heads-in-no-segment.md) |
| K1080 | A home that lost its last source during a refill had headers without their heads, so all homes got ready without heads that relays had | fixed | `TestAHomeThatLosesItsLastSourceHalfwayGetsTheRestFromRelays`, `TestAHeaderThatIsPushedToANewDiskHidesNoSegment` (home) | [K1080](bugs/k1080-headers-before-their-heads.md) |
| K1000 | A log could wait for the hour in which the pool of carriers had the most colluders (in no release) | fixed: there is no pool | `TestOverManyRoundsEveryRelayCarriesAsMuch` (mix) | [K1000](bugs/k1000-the-pools-worst-hour.md) |
| K1090 | A log that stalled many questions had each of its tags shown to about five carriers (in no release) | fixed | `TestALogThatStallsOnlyItsTagsHasThemShownToNoMoreCarriers` (sim) | [K1090](bugs/k1090-stalled-tags-meet-more-carriers.md) |
| K1092 | One ticket that was no text failed all collects that waited for a relay of its site | fixed | `TestATicketThatIsNoTextSpoilsNoOtherClientsCollect` (sim) | [K1092](bugs/k1092-a-ticket-that-was-no-text.md) |
| K982 | The almanac's index had no share of a relay's memory, so a mature relay whose connections were full spent half its core on the collector | fixed: that relay's live heap is a quarter smaller | `TestAPageTakesNoMoreMemoryThanItIsCountedFor` (library), `TestAKeptConnectionFitsItsShareOfMemory` (intake) | [K982](bugs/k982-almanac-has-no-share-of-memory.md) |
| K980 | Pages said of a relay's URL what they could not know | fixed | `TestWithoutACrowdAShutRelayDoesNotSayThatItTakesHeads`, `TestARelayWithoutAuditorsDoesNotBlameItsURL`, `TestAnAuditorDoesNotFileAShutRelayAmongTheWell` (sim) | [K980](bugs/k980-pages-that-could-not-know.md) |
| K931 | Clients stopped following a ticket at `held` | fixed | `TestAVictimFollowsAHeldTicketToItsVerdict` (client) | [K931](bugs/k931-clients-stop-at-held.md) |
| K970 | Two neighbours that withheld their word for one public head saw a question whenever it was handed in | fixed: it takes three | `TestNeighboursThatWithholdAWordDoNotSeeWhenItsHeadIsHandedIn` (sim) | [K970](bugs/k970-withheld-word.md) |
| K961 | A poll before a restarted auditor had read its pledges took back a report of withholding | fixed | `TestAPollBeforeThePledgesAreReadEndsNoStall` (mirror) | [K961](bugs/k961-a-poll-before-the-pledges.md) |
| K180 | Logs took equal turns in a backlog, so the busiest log's heads could wait five minutes on a slow road | fixed | `TestLaterHeadsOfOtherLogsKeepNoBusyLogsHeadForFiveMinutes` (backlog) | [retry](retry-must-not-multiply.md) |
| K960 | Nearly each hand-in made a recount of its own, which added to a collapse of sixty relays on a slow machine (caused by K170's fix) | fixed; with too few cores they still collapse (K48) | `TestARelayWithClientsAsksOnceASecondHoweverManyTheyAre` (heartbeat) | [K960](bugs/k960-a-recount-for-each-hand-in.md) |
| K952 | While an auditor was away, a relay whose refill ran out of room said ready, so disks replaced in turn lost heads | fixed | `TestARefillThatRunsOutOfRoomBesideAnAbsentAuditorIsNotRestored` (home) | [K952](bugs/k952-a-refill-without-room.md) |
| K950 | Relays that were cut off together with one auditor listed no forks, as if they knew | fixed | `TestRelaysThatAreCutOffWithOneAuditorGiveNoAllClear`, `TestNoRelayOfACutOffZoneGivesAnAllClear` (sim) | [K950](bugs/k950-cut-off-with-an-auditor.md) |
| K946 | `logs import` passed over a policy's distrust of a known log | fixed | `TestAListsDistrustOfAKnownLogIsNamedOrTaken` (loglist) | [K946](bugs/k946-imported-distrust.md) |
| K945 | `push` took a network below three auditors without `--force` | fixed | `TestAPushDoesNotGoBelowThreeAuditors` (directory) | [K945](bugs/k945-push-below-three-auditors.md) |
| K944 | One `[[Log]]` silently dropped every `[[log]]` above it | fixed | `TestANameInTwoSpellingsIsRefused` (tomlfile) | [K944](bugs/k944-two-spellings.md) |
| K943 | A relay that was catching up from an old directory refused a valid head as `unknown-key` | fixed | `TestARelayThatHasNotCaughtUpCallsNoKeyUnknown` (intake) | [K943](bugs/k943-unknown-key-while-starting.md) |
| K940 | With about 256 or more listed logs that had no head, a joining auditor or one on a new disk never got ready (not in a584703) | fixed | `TestHundredsOfLogsWithoutAHeadAreRefilledInOneGo` (mirror) | [K940](bugs/k940-many-logs-without-a-head.md) |
| K933 | Heads of a Sigsum log with one key under two names could carry the host's name, so clients with a policy missed its fork (never released) | fixed | `TestASignatureThatNamesNoListedKeyGetsTheOriginsName` (test/clients) | [K933](bugs/k933-key-under-two-names-got-the-hosts.md) |
| K932 | On a shared storage, another network's earlier round used up the news that a head is set aside | fixed | `TestAnotherNetworksRoundDoesNotUseUpTheNewsThatAHeadIsSetAside` (test/clients) | [K932](bugs/k932-another-network-used-up-set-aside.md) |
| K930 | Short signature lines, as Sunlight adds, made about 1% of honest checkpoints fail as "something like another head" (never released) | fixed | `TestShortSignatureLinesOfStrangersAreNoHead` (test/clients) | [K930](bugs/k930-short-signature-lines-taken-for-a-head.md) |
| K921 | A relay with a new disk was ready before a leaver had replaced its copies | fixed | `TestALeaversHeadsOutliveNewDisksInTurn` (custody) | [K921](bugs/k921-new-disks-beside-a-leaver.md) |
| K920 | With up to six relays staying, a leaver's heads had only two copies at its removal, and two more losses at that moment lost them | fixed | `TestALeaversHeadsSurviveTwoLossesAtItsRemoval`, `TestALeaverIsReadyWithThreeCopiesAndNoFewer` (custody) | [K920](bugs/k920-a-leavers-third-copy.md) |
| K885 | A removed auditor confirmed evidence that it could not spread | fixed | `TestARemovedAuditorDoesNotConfirmEvidence` (sim) | [K885](bugs/k885-evidence-at-a-removed-auditor.md) |
| K884 | After any edition, a misled auditor stayed on the fork of a CT or Sigsum log | fixed | `TestLatestOpensAHeadUnderTheEditionThatItIsGiven` (source) | [K884](bugs/k884-a-poll-under-an-old-edition.md) |
| K883 | A relay that reached no auditor listed no forks, as if it knew | fixed | `TestARelayThatReachesNobodyGivesNoAllClear`, `TestRelaysThatReachOnlyEachOtherGiveNoAllClear` (sim) | [K883](bugs/k883-a-lone-relay-gives-an-all-clear.md) |
| K882 | A forked head was never proven if its first home followed that fork | fixed | `TestAForkedHeadIsProvenThoughItsFirstHomeFollowsThatFork` (sim) | [K882](bugs/k882-a-misled-first-home.md) |
| K881 | After a partition, heirs' copies closed relays' doors and took the busiest relay's turns | fixed | `TestInheritedHeadsNeitherCloseTheDoorNorWinTurnsUntilTheyHaveWaited` (mix) | [K881](bugs/k881-heirs-copies-crowd-out-clients.md) |
| K880 | After a partition no round closed for 7 to 11 s, and a backlog grew | fixed | `TestRoundsResumeWithinHalfALeaseOfLosingTheGatherersSide` (mix) | [K880](bugs/k880-rounds-stop-after-a-cut.md) |
| K862 | An overload simulation panicked at its end, about one run in twenty (tests only) | fixed | `TestAForkThatTheMirrorRefutesAfterItsRetryPassesTheBacklog` (sim) | [K862](bugs/k862-overload-simulation-ends-early.md) |
| K861 | A restart ended the pollen of a dark log whose last head had reached half of the auditors | fixed for restarts | `TestThePollenOutlivesARestartWhenHalfOfTheAuditorsHaveALaterHead` (sim) | [K861](bugs/k861-half-have-the-last-head.md) |
| K860 | An auditor that left a fork did not take back the heads that it had folded on it, and two lost disks lost them | fixed for after the lie | `TestAnAuditorThatLeavesAForkTakesBackTheHeadsThatItFoldedOnIt` (sim) | [K860](bugs/k860-folded-on-a-fork.md) |
| K841 | The privacy probe's test was blind to leaks in hand-ins of one head | fixed | `TestAProbeLearnsNothingFromAnswersOrTickets` (relay) | [K841](bugs/k841-probe-blind-to-lone-heads.md) |
| K840 | The rig's checker took `linked` and `contested` where a final verdict was due (caused by K83's fix) | fixed | `TestAVerdictIsProvisionalOnlyAboveWhatItsAuditorHasCosigned` (check) | [K840](bugs/k840-checker-took-provisional-verdicts.md) |
| K823 | New relays that started before the new auditors gave an all-clear, though leavers had a fork | fixed while a leaving auditor answers | `TestNewRelaysThatStartBeforeTheNewAuditorsGiveNoAllClear` (sim) | [K823](bugs/k823-new-relays-before-new-auditors.md) |
| K822 | A second edition after a pin kept auditors on a thief's branch | fixed | `TestAuditorsFollowThePinPastAThiefThoughAnotherEditionComesAtOnce` (sim) | [K822](bugs/k822-an-edition-after-the-pin.md) |
| K821 | A relay whose rekey was undone could not open its own parcels, and lost its lease | fixed | `TestANodeWorksWithBothKeysThatItsEntryNames` (nodedir) | [K821](bugs/k821-an-undone-rekey.md) |
| K820 | A node that was out of reach at its removal gave an all-clear for good | fixed, after 20 to 30 s | `TestANodeThatMissedItsRemovalGivesNoAllClear` (sim) | [K820](bugs/k820-a-removal-that-was-missed.md) |
| K807 | `verify` did not say that it had read one page of several | fixed: it says so; the documented command still reads one page | `TestVerifyReadsEveryFileThatCarriesEvidence` (cli) | [K807](bugs/k807-verify-of-one-page.md) |
| K806 | Tabs whose wrapper encodes localStorage lost heads (caused by K730's second fix) | fixed | `TestTabsWhoseWrapperEncodesLocalStorageLoseNoHead` (test/clients) | [K806](bugs/k806-tabs-with-an-encoding-wrapper.md) |
| K805 | `pollinate` exited 0 though no node gave the directory | fixed | `TestPollinateFailsIfNoNodeGivesTheDirectory` (cli) | [K805](bugs/k805-no-directory-no-error.md) |
| K804 | Import passed a base whose CT key a skipped log has too | fixed | `TestImportFailsIfASkippedCTLogHasTheKeyOfOneInTheBase` (cli) | [K804](bugs/k804-a-skipped-twin.md) |
| K803 | The documented JavaScript ran no round after a full storage or a bad file | fixed | `TestTheDocumentedJavaScriptRunsItsRoundAfterAnyError` (test/clients) | [K803](bugs/k803-the-example-skips-its-round.md) |
| K802 | The JavaScript client did nothing in a page that is denied locks | fixed | `TestJavaScriptHoldsAHeadWhereThePageIsDeniedLocks` (test/clients) | [K802](bugs/k802-a-page-without-locks.md) |
| K801 | A round that was cut short accused a bystander's true head (caused by K360's fix) | fixed | `TestARoundThatIsCutShortAccusesNoHead` (client) | [K801](bugs/k801-a-round-cut-short-accuses.md) |
| K800 | A client that could not fetch the news of a fork gave an all-clear, and `check` passed its site | fixed | `TestARumourFailsARoundOnlyIfNoRelayGivesItsList`, `TestAClientWhoseQueryIsDroppedHearsOfAFork` (client) | [K800](bugs/k800-news-that-never-came.md) |
| K743 | JavaScript clients of two networks on one storage replaced each other's directory and turn of relays | fixed | `TestJavaScriptClientsOfTwoNetworksKeepTheirOwnDirectoriesAndTurns` (test/clients) | [K743](bugs/k743-two-networks-on-one-storage.md) |
| K574 | One JavaScript client's stuck storage held up the program's others | fixed | `TestInJavaScriptAStuckStorageHoldsUpNoOtherClient`, `TestInJavaScriptALateWriteOverwritesNoHeadThatWasSaved` (test/clients) | [K574](bugs/k574-a-stuck-storage.md) |
| K330 | A fork that a site acknowledged while it could not call out stayed in | fixed, unless too few key holders are outside | `TestAForkThatASiteAcknowledgesWhileItCannotCallOutGetsOut` (sim) | [k330](bugs/k330-site-makes-its-own-copies.md) |
| K243 | Misdated evidence; one relay could backdate a fork | fixed for listed logs | `TestOneRelaysDateDoesNotCountAtANewDisk` (sim), `TestOneRelayCannotBackdateEvidenceAtANodeThatCatchesUp` (ledger) | [k243](bugs/k243-misdated-evidence.md) |
| K197 | A full relay went on pulling heads that it had no room for | fixed; its clients still get `retry` while an auditor is away | `TestAFullRelayStopsPullingHeadsThatItHasNoRoomFor` (home) | [K197](bugs/k197-full-relay-goes-on-pulling.md) |
| K179 | A relay's restart lost the heads that got `retry` | fixed, but for a crash's last second | `TestARelaysRestartLosesNoForkThatGotRetry` (sim) | [K179](bugs/k179-restart-forgets-a-crowd.md) |
| K48 (old fork) | A full relay dropped every old fork unread | fixed up to a quarter of the disk budget | `TestAFullRelayReadsAnOldForkBehindThousandsOfClients` (intake) | [spool](spooling-unread-heads.md) |
| F10 (silent holders) | A fork kept a later date if no holder answered at once | fixed | `TestAForkGetsItsDateBackThoughNoHolderAnswersAtFirst` (sim) | [F10](bugs/f10-forks-listed-again.md) |
| I6 (hashes) | New disks in turn lost the hashes of a log that the directory had lost | fixed | `TestTheHashesOfALogThatTheDirectoryHasLostOutliveNewDisksInTurn` (sim) | [I6](bugs/i6-disks-while-unlisted.md) |
| K798 | After the upgrade, a staying auditor was unready while another was leaving (caused by K790's fix) | fixed | `TestAnUpgradedAuditorWhoseWitnessCallsPassedItsPollsIsReadyBesideALeaver` (sim) | [k798](bugs/k798-a-staying-auditor-waits.md) |
| K797 | A new key and a true pin made all auditors leave their branch (caused by K357's fix) | fixed | `TestANewKeyAndATruePinMakeNobodyLeaveWhileProofsAreDown` (sim) | [k797](bugs/k797-leaving-without-a-fork.md) |
| K796 | A plain restart left an auditor unready, as if on a backup (caused by K378's fix) | fixed | `TestAPledgeThatACallTookPastTheTipIsNotTakenForABackups` (sim) | [k796](bugs/k796-a-call-past-the-tip.md) |
| K795 | Restarts spread a fork of an idle log (caused by K792's fix) | fixed | `TestRestartsSpreadNoForkOfAnIdleLog` (sim) | [k795](bugs/k795-new-at-every-restart.md) |
| K794 | Auditors left the pollen's branch while one of its cosigners was down (caused by K189's fix) | fixed | `TestNobodyLeavesThePollensBranchWhileOneOfItsCosignersIsDown` (sim) | [k794](bugs/k794-leaving-the-pollens-branch.md) |
| K793 | While a log served an older checkpoint, auditors that replaced two dead ones were ready without the survivor's later hashes | fixed: they and the survivor wait, and `problem` names the log. Not covered: a removal first seen in the start that upgrades the store | `TestAuditorsThatReplaceTwoDeadOnesAreReadyOnlyWithTheSurvivorsHashes` (sim), `TestANewKeyCountsAsARemovalOnlyWithoutAnOverlap` (mirror) | [K793](bugs/k793-one-survivor-and-a-stale-log.md) |
| K792 | A new auditor that restarted just after its first poll of a log that had gone back never took the later hashes | fixed | `TestANewAuditorThatRestartsAfterItsFirstPollTakesTheHashesThatALogNoLongerShows` (sim) | [k792](bugs/k792-new-auditor-restarts.md) |
| K791 | A leaving relay could make up a departed auditor's pledge, and a leaver's archive made a sole auditor ready | fixed | `TestALeavingRelayCannotMakeUpAPredecessor`, `TestTheOnlyAuditorCountsNoArchiveOfALeavingRelay` (sim) | [k791](bugs/k791-liars-without-leavers.md) |
| K790 | Successors were ready before they had cosigned a log that has shut down, so removing the leavers ended its pollen | fixed | `TestThePollenOfALogThatHasShutDownOutlivesLeaversThatGoOnceAllAreReady` (sim) | [k790](bugs/k790-ready-before-cosigning.md) |
| K781 | After auditors rekeyed, a relay with a new disk fetched its neighbours' folded heads at every start, and threw them away | fixed | `TestARelayFetchesVoidHeadsOnceAndMissesNoOthers` (home) | [K781](bugs/k781-void-history.md) |
| K780 | After the upgrade, successors said ready without their leavers' hashes | fixed | `TestNoStoredNoteStandsForALeaversHashes` (home) | [K780](bugs/k780-leavers-across-the-upgrade.md) |
| K750 | When CPU was short, a fork waited up to 49 s behind a flood of large hand-ins from its own address | fixed | `TestAnOrdinaryHandInPassesAFloodFromItsOwnAddress` (backlog), `TestAHeadThatIsReadLateSaysHowManyCameWithIt` (intake) | [K750](bugs/k750-behind-a-flood-from-its-address.md) |
| K749 | After a neighbour's new disk, an old settled head was sealed at every hand-in (caused by K170's fix) | fixed | `TestOldEntriesAreConfirmedOnceAWipedNeighbourHasThemAgain` (feed) | [k749](bugs/k749-survey-asked-once.md) |
| K748 | On a slow link, settled heads got `retry` (caused by K170's fix) | fixed | `TestARoundThatWaitsForAnOpenCallHasTimeForItsOwn` (feed) | [k748](bugs/k748-recount-on-a-slow-link.md) |
| K747 | After a relisting, one relay could lack a log's last heads, and so its pollen | fixed | `TestARelayThatBringsTheEditionGetsTheLastHeadsOfALogThatIsListedAgain` (judge) | [K747](bugs/k747-relisted-log-without-last-heads.md) |
| K746 | An auditor on a forked, retired log's other branch never got ready on a new disk | fixed | `TestAuditorsOnTwoBranchesOfARetiredLogGetReadyOnNewDisks` (sim) | [K746](bugs/k746-other-branch-never-ready.md) |
| K745 | New auditor disks forgot which heads were polled, so a dark log lost its pollen | fixed | `TestThePollenOfADarkLogOutlivesItsBlocksAndNewDisks` (sim) | [K745](bugs/k745-new-disks-forget-polls.md) |
| K744 | A keeper's hand-over failed while a node's keys overlapped | fixed | `TestAHandOverNotesBothKeysOfAnOverlap` (directory) | [k744](bugs/k744-hand-over-in-an-overlap.md) |
| K742 | A removed node that still ran gave an all-clear for good | fixed | `TestARemovedNodeIsNotReady`, `TestARemovedRelayAnswersATicketThatWantsAllCosigners` (sim) | [K742](bugs/k742-a-removed-node-gives-an-all-clear.md) |
| K741 | After any fork of a log without tiles, successors behind an older head were ready without the leavers' hashes | fixed | `TestAnOldForkEndsNoWaitOfASuccessorWhoseOlderTipNobodyCanPlace` (sim) | [k741](bugs/k741-dispute-taken-for-a-root.md) |
| K740 | New disks in turn lost the report of tagging on an unlisted log | fixed | `TestAReportOfTaggingOutlivesNewDisksWhileItsLogIsUnlisted` (sim) | [K740](bugs/k740-report-of-an-unlisted-log.md) |
| K739 | A new conflict was told only after the wait for the client's other heads | fixed | `TestNoOtherHeadsWaitDelaysANewConflict` (client), `TestInJavaScriptOnlyTheFirstConflictEndsTheWaitForOtherHeads` (test/clients) | [K739](bugs/k739-conflict-waits-for-others.md) |
| K738 | The documented `verify` command saw only the first page of forks | fixed | `TestTheDocumentedVerifyCommandsAskForAllOfOneLogsForks` (cli) | [K738](bugs/k738-verify-saw-one-page.md) |
| K737 | JavaScript refused a CT head with a spare byte after its signature | fixed | `TestInJavaScriptBytesAfterACTHeadsSignatureHideNoHead` (test/clients) | [k737](bugs/k737-spare-bytes-in-javascript.md) |
| K736 | A witness's cosignature of an irregular head did not verify | fixed | `TestTheCosignatureOfAnIrregularHeadVerifiesOnTheLogsText` (witness) | [k736](bugs/k736-cosignature-of-an-irregular-head.md) |
| K734 | A head behind a prefix, or in wrapped base64, was lost in silence from joined files | fixed | `TestAHeadBehindAnyPrefixIsNotLostInSilence`, `TestNoHeadOfJoinedFilesIsLostInSilence` (test/clients) | [K734](bugs/k734-quoted-or-wrapped-heads.md) |
| K733 | `verify` refused the evidence that `pollinate` had saved for a private Rekor | fixed, but for standard input | `TestEachCommandKnowsTheShardOfAPrivateRekorThatItsFilesName` (cli) | [k733](bugs/k733-verify-and-a-private-rekor.md) |
| K732 | A held irregular head was set aside when its log's next key was listed | fixed | `TestAStoredIrregularHeadOpensUnderTheNextKey` (test/clients) | [k732](bugs/k732-irregular-head-and-the-next-key.md) |
| K731 | JavaScript could not reopen an irregular head that it had stored | fixed | `TestJavaScriptCanReopenAnIrregularHeadThatItHasStored` (test/clients) | [k731](bugs/k731-irregular-head-never-reopened.md) |
| K730 | Two tabs on one localStorage lost heads | fixed | `TestTabsOnOneLocalStorageLoseNoHead` (test/clients) | [k730](bugs/k730-two-tabs-lose-heads.md) |
| K710, K711 | Honest relays passed on up to 4 MiB that a liar had put into a question about rounds, or into its answer to a detour or a piece | fixed | `TestARelayPassesOnNoQuestionWithAFalseSignature` (round), `TestAWayPassesOnNoSwollenAnswer` (custody) | [K710](bugs/k710-swollen-fields-passed-on.md) |
| K703 | After K700's fix, a relay whose custodians' disks were slow said `retry` for many seconds, though other relays could stand in | fixed | `TestAClientsParcelWalksPastCustodiansThatAnEpochWaitedFor` (custody) | [K703](bugs/k703-slow-custodians-no-stand-in.md) |
| K702 | A log that failed every question got up to six more for each (a part of K141) | fixed | `TestALogThatFailsEveryLinkIsNotAskedForMore` (sim) | [K702](bugs/k702-a-failed-question-made-more.md) |
| K701 | If a resolved head's homes were slow once, it stayed public, and every other auditor had to borrow its proof (a part of K141) | fixed | `TestAResolvedHeadIsClearedThoughItsHoldersMissTheFirstTry` (judge) | [K701](bugs/k701-clearing-was-tried-once.md) |
| K641 | Dormant heads of a few logs, unlisted in turn, filled a relay | fixed | `TestDormantHeadsOfSeveralLogsLeaveRoomForAListedOne` (custody) | [K641](bugs/k641-dormant-heads-fill-a-relay.md) |
| K616 | After a theft, a log with no url lost the roots of its true heads below the pin | fixed, once the log calls the auditor again | `TestTrueHashesOfALogWithNoURLOutliveAThiefsBranch` (sim) | [K616](bugs/k616-theft-with-no-url.md) |
| K615 | Auditors that joined and outnumbered the old ones ended the pollen of a log that had shut down | fixed | `TestThePollenOfALogThatHasShutDownOutlivesALargerQuorum` (sim) | [k615](bugs/k615-larger-quorum-ends-pollen.md) |
| K573 | A checkpoint that was glued to an unpadded signature was refused | fixed | `TestACheckpointMayFollowAnUnpaddedSignatureOnItsLine` (headfile) | [k573](bugs/k573-glued-to-an-unpadded-signature.md) |
| K571 | Under the network's policy, a bystander's alarm outlasted the distrust of its log | fixed | `TestAPolicySaysThatALogIsDistrusted` (loglist) | [k571](bugs/k571-a-policy-cannot-distrust.md) |
| K514 | A sole auditor's new disk lost proofs, since a head that came as the tip kept an empty one | fixed | `TestASoleAuditorsNewDiskRegainsRootsThatWereWitnessedUnderARemovedKey` (sim), `TestAProofThatLeadsOnReplacesOneAtTheTip` (home) | [K514](bugs/k514-sole-auditor-between-keys.md) |
| K400 | A retired log's confirmations that part above the tip were not compared | fixed, except across a restart of the log's lead | `TestTwoConfirmationsThatPartAboveTheTipAreCompared` (judge), `TestConfirmationsThatARetiredLogGivesDifferentAuditorsAreCompared` (sim) | [k400](bugs/k400-confirmations-above-the-tip.md) |
| K377 | A relay that missed a rekey had a live relay's parcels opened | fixed, while the owner has `old.key` | `TestARelayThatMissedARekeyOpensNoParcelOfTheLiveOwner` (sim) | [K377](bugs/k377-missed-rekey-opens-parcels.md) |
| K357 | After a thief's head, a running auditor did not follow the pin, and nothing said why it cosigned nothing | fixed; cosigning takes a new key (K200) | `TestAPinAfterATheftNamesTheRemedyThatBringsCosigningBack` (witness), `TestRunningAuditorsFollowThePinPastAThief` (sim) | [k357](bugs/k357-pin-after-theft.md) |
| K320 | New disks in turn lost the hashes under a key that the directory had forgotten | fixed | `TestHashesUnderAForgottenKeyOutliveNewDisksInTurn` (sim) | [K320](bugs/k320-hashes-under-a-forgotten-key.md) |
| K239 | A folded head was acknowledged, and stored nowhere | fixed | `TestAFoldedHeadThatIsAcknowledgedIsStoredAgain` (sim) | [K239](bugs/k239-folded-head-durable.md) |
| K201 | A relay that dragged its answers held a client for a minute a portion | fixed | `TestARelayThatDragsItsAnswersHoldsNoBacklogForMinutes` (client) | [k201](bugs/k201-dragged-backlog.md) |
| K198 | Each liar that took no frames kept 2 MiB of receipts at each hop | fixed in part | `TestSendersThatTakeNoReceiptsShareOneRoomAndPushOutNoOthers` (flow) | [K198](bugs/k198-liars-fill-a-hop.md) |
| K192 | A relay that followed a misled auditor gave no proofs for over a minute | fixed | `TestARelayThatFollowedAMisledAuditorIsSoonBackOnTheTrueBranch` (sim) | [k192](bugs/k192-relay-stays-on-a-fork.md) |
| K191 | An auditor on the small side of a partition, or among empty disks, gave an all-clear | fixed; its file has the limits | `TestAnAuditorThatReachesOnlyOneRelayGivesNoAllClear`, `TestNewDisksGiveNoAllClearWhileTheNodesWithAForkAreSilent` (sim) | [K191](bugs/k191-false-all-clear.md) |
| K189 | A witness call with a signed fork, or one lying poll, kept an auditor on the fork | fixed for logs that are polled | `TestAStrangersWitnessCallKeepsNoAuditorOnAFork`, `TestALieAtItsFirstPollKeepsNoAuditorOnAFork`, `TestAnOutvotedAuditorJudgesByTheTrueBranchAndNeverCosignsIt` (sim) | [k189](bugs/k189-kept-on-a-fork.md) |
| K177 | Homes that were away for a window, or on old backups, did not get the hashes that only far stand-ins had | fixed | `TestHomesOnOldBackupsTakeTheHashesThatOnlyFarStandInsHave` (sim) | [K177](bugs/k177-far-stand-ins.md) |
| K174 | A folded head was lost with its three homes, since relays dropped it after the window | fixed while relays have room | `TestAFoldedHeadExposesItsRivalAfterItsHomesLoseTheirDisksAtOnce` (sim), `TestAFoldedHeadComesBackOnlyIfAllItsHomesAreLost` (home) | [K174](bugs/k174-three-homes-lost.md) |
| K172 | With 5% liars rounded up, 55% of networks of 30 relays could lose acknowledged heads | fixed for 20 to 80 relays | `TestAHeadOutlivesTwoCrashesThoughLiarsCrowdAmongItsCustodians` (custody) | [K172](bugs/k172-one-liar-more.md) |
| K170 | A settled head was acknowledged after its copies were lost | fixed | `TestNoSettledHeadIsAcknowledgedOnceItsCopiesAreLost` (sim) | [K170](bugs/k170-settled-without-copies.md) |
| K105 | A head was acknowledged from an almanac page whose holders were lost | fixed | `TestNoHeadIsAcknowledgedFromAPageJustAfterItsHoldersAreLost`, `TestAHolderThatIsWipedWithAllAuditorsGetsItsPages` (sim) | [K105](bugs/k105-page-just-after-loss.md) |
| ST1 | A proof at relays counted for nothing once its auditor's key had left the directory | fixed | `TestAProofAtRelaysOutlivesTheKeysAndDisksOfItsHomes` (sim) | [ST1](bugs/st1-void-stamps.md) |
| I6 (evidence) | An auditor's new disk got no evidence under a key that the directory had lost | fixed | `TestANewDiskGetsTheEvidenceUnderAKeyThatTheDirectoryHasLost` (sim) | [I6](bugs/i6-disks-while-unlisted.md) |
| F10 (restart) | A fork kept a later date if the new disk restarted before it had caught up | fixed | `TestAForkKeepsItsDateThoughTheNewDiskThatMadeItAgainRestarts` (sim) | [F10](bugs/f10-forks-listed-again.md) |
| Q11 (rest) | `--force` below three auditors left the hashes of folded heads on one or two disks | fixed by the relays' archives | `TestTheHashesOfFoldedHeadsOutliveTheDiskOfTheLastOfThreeAuditors` (sim) | [q11](bugs/q11-down-to-one-auditor.md) |
| K640 | An hour's count was lost when its counters left together | fixed | `TestAnHoursCountOutlivesTheLeavingOfAllItsCounters` (sim) | [k640](bugs/k640-counters-that-leave.md) |
| K634 | With a long `poll`, an auditor that cosigned said that it cosigned nothing | fixed | `TestAProblemWithHoldersDoesNotLastForALongPoll` (witness) | [k634](bugs/k634-stale-problem-with-a-long-poll.md) |
| K633 | A restored backup put an auditor back on a thief's branch | fixed | `TestAPledgeOnAnotherBranchBringsNoOverruledTipBack` (sim) | [k633](bugs/k633-backup-with-a-thiefs-tip.md) |
| K632 | Empty disks that skipped an edition vouched for a used auditor key | fixed | `TestEmptyDisksThatSkipAnEditionVouchForNoKey` (witness) | [k632](bugs/k632-vouching-after-a-skipped-edition.md) |
| K631 | A shunned auditor followed a misled one on a log without tiles | fixed | `TestAShunnedAuditorTakesNoTipThatTheLogWillNotLinkForTheOthers` (sim) | [k631](bugs/k631-no-opinion-below-the-tip.md) |
| K630 | A restarted auditor backdated a cosignature | fixed | `TestARestartBackdatesNoCosignature` (witness) | [k630](bugs/k630-backdated-cosignature.md) |
| K620 | The JavaScript client counted leaving auditors towards its quorum | fixed | `TestNeitherClientCountsALeavingAuditorTowardsItsQuorum`, `TestJavaScriptDrawsNoLeavingRelay` (test/clients) | [k620](bugs/k620-javascript-counts-leavers.md) |
| K614 | A report of tagging lost the heads that got another name | fixed | `TestAReportKeepsAHeadThatGetsAnotherName` (sim) | [k614](bugs/k614-report-loses-renamed-heads.md) |
| K613 | The upgrade dropped a past hour's count of tags | fixed for logs with one key, and for all with up to five auditors | `TestMarksOfAnEarlierReleaseAddUpWithNewOnes` (budget), `TestMarksOfAnEarlierReleaseCountThoughTheLogHasTwoKeys` (sim) | [k613](bugs/k613-upgrade-splits-a-count.md) |
| K612 | Replacing auditors ended the pollen of a log that had shut down | fixed for auditors that leave; see K615 | `TestThePollenOfALogThatHasShutDownOutlivesAuditorsThatLeave` (sim) | [k612](bugs/k612-leavers-end-pollen.md) |
| K611 | The recovery from a theft lost the hashes of true folded heads | fixed; for a log with no url, see K616 | `TestTrueHashesOutliveAThiefsBranch` (sim) | [k611](bugs/k611-true-hashes-below-a-theft.md) |
| K610 | Verdicts outlived the branch that a pin replaced, and a fork that was folded on it was lost | fixed | `TestAForkThatWasConsistentWithAThiefsBranchIsProvenAfterThePin`, `TestAForkThatOnlyItsHomesKeepIsProvenAfterThePin`, `TestAForkThatWasFoldedOnAThiefsBranchIsProvenAfterThePin` (sim) | [k610](bugs/k610-verdicts-outlive-their-branch.md) |
| K604 | While relays were leaving, one liar could vouch that a holder's shard was complete | fixed | `TestALiarThatIsLeavingVouchesForNobodyAlone` (replica) | [k604](bugs/k604-leaving-liar-vouches.md) |
| K603 | In an outage of the auditors, a liar's claimed route ended acknowledgements after a minute | fixed | `TestOnlyAnAuditorsAnswerMakesARouteAWayOut` (mix) | [k602](bugs/k602-claimed-route.md) |
| K602 | In an outage of the auditors, a liar's claimed route ended a live relay's lease and opened its parcels | fixed | `TestOnlyAnAuditorsAnswerMakesARouteAWayOut` (mix) | [k602](bugs/k602-claimed-route.md) |
| K601 | While relays were leaving, a few liars closed rounds, and lone heads left at once | fixed | `TestLiarsCloseNoRoundWhileRelaysLeave` (round) | [k601](bugs/k601-rounds-while-relays-leave.md) |
| K600 | An upgrade, or dropping a log's old key, deleted acknowledged heads with two signatures from custody | fixed | `TestRestingHeadsOutliveTheRemovalOfOneOfTheirKeys` (custody) | [k600](bugs/k600-resting-heads-respelled.md) |
| K575 | An auditor that started while its feed lagged spun on a core | fixed | `TestAHintThatStaysClosedMakesNoBusyLoop` (witness) | [k575](bugs/k575-busy-loop-while-lagging.md) |
| K570 | The Go service example kept 1 MiB for each unfinished hand-in (caused by K259's fix) | fixed | `TestUnfinishedLongHandInsTakeBoundedMemory` (goservice) | [k570](bugs/k570-unbounded-bodies-in-the-example.md) |
| K569 | A late fork under a log's old key hid its fork under the present one | fixed | `TestALateForkUnderAnOldKeyHidesNoneUnderThePresentOne` (ledger) | [k569](bugs/k569-an-old-key-hides-the-news.md) |
| K568 | The tutorial's updater dropped the one round that told of a set-aside head | fixed | `TestTheTutorialsUpdaterTellsOfItsRoundAfterABadCheckpoint` (test/clients) | [k568](bugs/k568-updater-drops-its-round.md) |
| K567 | Go read no head behind a torn line of a file | fixed | `TestAHeadBehindATornLineIsRead` (headfile) | [k567](bugs/k567-heads-behind-a-torn-line.md) |
| K566 | In Go, a true head conflicted for good though it was proven under a new key | fixed | `TestAHeadThatIsProvenUnderANewKeyConflictsNoMore` (client) | [k566](bugs/k566-proven-under-a-new-key.md) |
| K565 | Under the network's policy, `pollinate` failed for good once a log had retired | fixed | `TestAPolicyGivesARetiredLogNoURL` (loglist) | [k565](bugs/k565-policy-polls-a-retired-log.md) |
| K564 | The documented JavaScript never handed in a distrusted log's fork | fixed | `TestTheDocumentedJavaScriptHandsInADistrustedLogsFork` (test/clients) | [k564](bugs/k564-snippet-stops-at-distrust.md) |
| K563 | A private Rekor v2 that went dark kept its victim's fork from the relays | fixed | `TestARekorV2ThatSignsUnderAnotherHostCannotDisownAHead` (cli) | [k563](bugs/k563-a-dark-rekor-disowns.md) |
| K562 | In JavaScript, one log's fork hid another's set-aside head and distrust | fixed | `TestInJavaScriptAForkHidesNoOtherNews` (test/clients) | [k562](bugs/k562-a-fork-hides-other-news.md) |
| K561 | `logs import` still joined two Rekors, and every auditor reported a false fork | fixed | `TestAnEarlyRekorGetsNoKeyOfItsPredecessor`, `TestShardsOfOneOriginAtTwoAddressesAreNotOneLog` (cli), `TestNoUpdateJoinsTwoRekorsThatNameThemselves` (loglist) | [k561](bugs/k561-import-joins-rekors.md) |
| K560 | A flood of unfinished requests made a relay hang up on honest clients | fixed | `TestOnlyWhatThePorchCanTurnAwayOpensIt` (intake) | [k560](bugs/k560-porch-opened-by-other-floods.md) |
| K544 | Any relay could report any node as lost | fixed; a holder is still believed about its own shards | `TestALossIsReportedOnlyToANodeThatCouldStandIn` (home) | [k544](bugs/k544-any-relay-reports-a-loss.md) |
| K543 | A lying owner could have one parcel given back without end | fixed | `TestAnOwnerThatKeepsLosingPiecesEndsThePass` (custody) | [k543](bugs/k543-endless-giving-back.md) |
| K542 | One almanac reply could update a log 32,768 times | fixed | `TestAReplyUpdatesEachLogOnce` (almanac) | [k542](bugs/k542-updates-of-one-log.md) |
| K541 | A lying relay could keep a pull going for good | fixed | `TestAPullEndsThoughARelaysEmptyPagesDoNot` (replica) | [k541](bugs/k541-endless-pull.md) |
| K540 | A peer's message of 4 MiB decoded to 508 MiB | fixed | `TestListsInListsAreBoundedTogether` (peer) | [k540](bugs/k540-lists-in-lists.md) |
| K530 | Heads went uncounted if their home crashed, lost its disk or stayed down right after keeping them | fixed | `TestHeadsCountThoughTheirHomesCrashRightAfterKeepingThem`, `TestHeadsCountThoughTheirHomesLoseTheirDisksRightAfterKeepingThem`, `TestHeadsCountThoughTheirHomesStayDownRightAfterKeepingThem` (sim) | [k530](bugs/k530-marks-lost-in-a-crash.md) |
| K513 | After a true pin was added, successors cosigned a fork | fixed | `TestANewPinLetsNoSuccessorCosignAFork` (sim) | [k513](bugs/k513-new-pin-hides-pledges.md) |
| K512 | Behind an old checkpoint, successors were ready without their leavers' later hashes | fixed | `TestASuccessorBehindAStaleCheckpointWaitsForItsLeaversTip` (sim) | [k512](bugs/k512-successor-behind-a-stale-log.md) |
| K511 | Once a log had forked, successors were ready without its hashes | fixed | `TestAnOldForkEndsNoWaitForALeaversHashes` (sim) | [k511](bugs/k511-old-fork-ends-the-wait.md) |
| K510 | A polled fork was dropped while the judge was slow | fixed | `TestAForkThatIsPolledOnceWaitsForASlowJudge` (mirror) | [k510](bugs/k510-dropped-poll.md) |
| K482 | An upgraded store or backup took an old pin for a new one | fixed | `TestAnOldPinOverrulesNoTipOfAnUpgradedStore`, `TestAnOldPinOverrulesNoTipOfAnUpgradedBackup`, `TestAnOldPinOverrulesNoTipOfAStoreThatLacksItsLink` (sim) | [k482](bugs/k482-old-pin-at-the-upgrade.md) |
| K458 | A lying heir's junk pushed out an owner's dormant heads | fixed | `TestWhatALiarSealsUnderAnOwnersOldKeyDisplacesNoDormantHead` (custody) | [k458](bugs/k458-sealed-under-an-old-key.md) |
| K452 | Nobody replaced the copies of a crashed sole heir's bequest | fixed | `TestAnEstateThatNobodyCanAdoptOutlivesItsSoleHeirsCrash` (custody) | [k452](bugs/k452-sole-heir-crashes.md) |
| K433 | A log whose url stayed below its last witnessed head could lose its pollen | fixed | `TestPollenBelowAWitnessedHeadOutlivesNewKeys` (witness) | [k433](bugs/k433-pollen-below-a-witnessed-head.md) |
| K418 | Four things on the pages misled | fixed | `TestARelayThatNeverHadAClientTellsOfNoCrowd`, `TestNoLogIsShownBothAsAnsweringAndAsSilent`, `TestTheNameOfAnEvidenceFileStaysWithItsLog`, `TestTheHeadlineSaysWhenTenMinutesAreMissed` (sim) | [k418](bugs/k418-page-wording.md) |
| K416 | Two unusual logs were handled badly | fixed | `TestACTHeadUnderAListedMLDSAKeyIsNotCalledUnknown` (head), `TestALogWithTheLargestRateIsImported` (loglist) | [k416](bugs/k416-unusual-logs.md) |
| K415 | Two figures misled | fixed | `TestASmallStoresSizeIsAboutThatOfItsFiles` (kv), `TestALogIsNotShownAsOverABudgetThatHasBeenRaised` (sim) | [k415](bugs/k415-misleading-figures.md) |
| K414 | Behind the examples, a relay's health could not be asked | fixed | `TestTheSiteDoesNotAnswerForItsRelaysHealth` (test/nginx), `TestStatusReachesARelayBehindASite` (cli) | [k414](bugs/k414-site-answers-readyz.md) |
| K413 | Moving a node's folder broke its certificate's path | fixed | `TestACertificateInANodesFolderMovesWithIt` (cli) | [k413](bugs/k413-certificate-path.md) |
| K412 | `directory pull` left an edited source, and named a backup that it had not made | fixed | `TestPullOfTheSameEditionRewritesAnEditedSource` (cli) | [k412](bugs/k412-pull-of-same-edition.md) |
| K410 | An owner freed acknowledged heads of an unlisted log | fixed | `TestAnOwnerKeepsItsAcknowledgedHeadsWhileTheirLogIsUnlisted` (custody) | [k410](bugs/k410-dormant-heads-freed.md) |
| K380 | A log that had shut down lost its pollen if most auditors got keys with no overlap at once | fixed while most keep their disks | `TestThePollenOfALogThatHasShutDownOutlivesLostKeys` (witness) | [k380](bugs/k380-lost-keys-end-idle-pollen.md) |
| K378 | A restored backup lost the proofs of a dark log | fixed, unless no node knows the backup's size any more | `TestBackupsAreAtTheirPledgesOnceTheyAreReady`, `TestABackupRegainsAPledgeUnderARemovedKey` (sim) | [k378](bugs/k378-backup-while-dark.md) |
| K372 | `check` passed a relay that got no hand-ins | fixed | `TestTheHandInFailsIfARouteDoesNotReachTheRelay` (checkup) | [k372](bugs/k372-check-passes-broken-proxy.md) |
| K301 | Two liars could keep a restarted custodian unready for up to 20 minutes | fixed | `TestTwoLiarsCannotSpendTheAllowanceThatARestartWaitsFor` (custody) | [k301](bugs/k301-two-liars-delay-a-restart.md) |
| K288 | A log that refused every poll got more requests than a healthy one | fixed | `TestALogThatRefusesEveryPollIsNotAskedMoreForThat` (sim) | [k288](bugs/k288-refused-polls-are-repeated.md) |
| K285 | After a power cut, the newest head reached no relay | fixed | `TestTheNewestHeadReachesTheRelaysAfterAPowerCutAtItsAuditor` (sim) | [k285](bugs/k285-unsealed-block.md) |
| K284 | The loss of a zone that `show` did not list stopped all acknowledgements | fixed: `show` lists it | `TestTheLossOfAZoneStopsJustWhatTheDirectorySays` (sim) | [k284](bugs/k284-zone-stops-acknowledgements.md) |
| K283 | The loss of one of three zones stopped cosigning and the pollen | fixed | `TestThePollenMovesWithoutAZoneThatMayBeLost` (sim), `TestAPledgeAtTheNearestHoldersIsRecalledThoughNoSpreadHolderHasIt` (pledge) | [k283](bugs/k283-zone-stops-pollen.md) |
| K279 | The chart painted late minutes as healthy | fixed | `TestAMinutePastTheGoalIsNotPaintedAsHealthy` (statuspage), `TestWithoutClientsNoHeadsAreSaidToGetOutAndNoDeadRelayIsOnTime` (sim) | [k279](bugs/k279-late-bars-look-healthy.md) |
| K278 | An auditor's page did not warn of relays that refuse hand-ins | fixed | `TestAnAuditorWarnsOfRelaysThatTakeNoHandIns` (sim) | [k278](bugs/k278-refusing-relays-unwarned.md) |
| K277 | A relay's page said that heads get out when none could | fixed | `TestARelayWithoutAuditorsDoesNotSayThatHeadsGetOut`, `TestARelaysPageIsNotGreenForLongOnceItsURLIsShut` (sim) | [k277](bugs/k277-heads-get-out.md) |
| K268 | `/v1/rate` could not show a reported excess | fixed | `TestAReportShowsMoreHeadsThanALargeBudget` (budget), `TestAReportThatNoMessageCouldCarryKeepsAllItsHeads` (ledger), `TestTheHeadsOfAStandingReportOutliveAShortWindow` (sim) | [k268](bugs/k268-rate-shows-no-excess.md) |
| K267 | An hour's count was lost with its counter | fixed | `TestAnHoursCountOutlivesTheDiskOfItsCounter`, `TestAnHoursCountIsWholeThoughEachCounterMissedAPart`, `TestAnHoursCountOutlivesTheDiskOfTheOnlyAuditor` (sim) | [k267](bugs/k267-count-on-one-disk.md) |
| K265 | A victim's ticket stayed `held` after its fork was proven | fixed | `TestAHeldTicketBringsTheEvidenceThatItsRelayGetsLater` (sim) | [k265](bugs/k265-ticket-stays-held.md) |
| K258 | Idle connections kept new clients out | fixed | `TestAnsweredConnectionsMakeRoomForNewClients`, `TestAnsweredConnectionsThatAreInUseKeepTheirPlace` (intake) | [k258](bugs/k258-idle-connections.md) |
| K254 | Slow links collapsed under a backlog | fixed; some calls keep fixed limits | `TestAReplyThatKeepsArrivingIsNotSilence` (peer) | [k254](bugs/k254-slow-links.md) |
| K224 | R1 and A4 were listed as fixed, each with a test that had been deleted | fixed | those of R1 and A4 | [r1](bugs/r1-stall-presses-the-brake.md), [a4](bugs/a4-slow-restart.md) |
| K218 | The journal cited seven commits that are not in the history | fixed; their figures are marked, and cannot be repeated | none | [k218](bugs/k218-commits-not-in-the-history.md) |
| K217 | docs/road.md stated two limits that had been fixed | fixed | none | [k217](bugs/k217-docs-disagree.md), [contradictions](contradictions.md) |
| K194 | During a refill, nothing gave the number of heads to come | fixed by `refill.left`; `done` still rises late | `TestARefillKnowsHowManyRecordsAreLeft` (replica) | [k194](bugs/k194-refill-shows-no-total.md) |
| K176 | A start took damage in a custody file for its end, and dropped the rest | fixed; a damaged last record still gives no warning | `TestAStartDropsNoWholeRecordOfAReelInSilence` (kv) | [k176](bugs/k176-damage-ends-a-file.md) |
| K144 | A verdict that only one auditor had goes with its disk | fixed | `TestAVerdictOnARivalOutlivesTheDiskOfTheOnlyAuditorThatTheLogAnswered` (sim) | [k144](bugs/k144-verdict-on-one-disk.md) |
| K143 | An auditor that its log does not answer follows a misled one | fixed | `TestANewAuditorThatTheLogShunsTakesNoTipFromOneThatItLiedTo` (sim) | [k143](bugs/k143-shunned-and-misled.md) |
| K25 | One auditor key cosigned two branches | fixed, also if every disk is empty; with backups, while any node that answers has the cosignature | `TestACosignatureAtAnyRelayBindsWhenEveryHolderHasForgotten`, `TestAPledgeBindsThoughEveryCopyIsLost` (witness) | [k25](bugs/k25-one-key-two-branches.md) |
| K483 | A retired log whose tip a pin had overruled kept all auditors unready | fixed | `TestAuditorsAreReadyAfterAPinHasOverruledARetiredLogsTip` (sim) | [k483](bugs/k483-retired-without-a-branch.md) |
| K480 | A pin that came an edition before the new key freed no auditor | fixed | `TestAPinThatComesBeforeTheNewKeyFreesAnAuditorThatRestartedBetweenThem` (sim) | [k480](bugs/k480-pin-before-the-new-key.md) |
| K474 | Import keeps a CT log of the base whose key another log has | fixed | `TestImportFailsIfAnotherServerHasTheKeyOfACTLogInTheBase` (cli) | [k474](bugs/k474-a-key-shared-with-the-base.md) |
| K473 | News of a fork that was saved but never told silences a distrust | fixed | `TestADistrustIsToldIfNewsOfTheForkWasOnlySaved` (client) | [k473](bugs/k473-news-saved-but-not-told.md) |
| K471 | `pollinate` exits 0 though it left out a CT log that a root lists twice | fixed | `TestPollinateGivesNoAllClearForACTLogThatItLeavesOut` (cli) | [k471](bugs/k471-all-clear-for-a-log-left-out.md) |
| K470 | With `--wait 0`, a bystander's true head conflicts for good | fixed | `TestNoHeadConflictsForWantOfAWait` (client) | [k470](bugs/k470-a-bystander-that-does-not-wait.md) |
| K459 | A past stall stayed the road's pace | fixed | `TestAStallsPaceEndsOnceTheRoadHasDoneBetter` (mix) | [k459](bugs/k459-pace-of-a-past-stall.md) |
| K457 | A new disk that began with an old edition waited for dead relays | fixed | `TestANewDiskThatBeginsWithAnOldEditionWaitsForNoDeadRelay` (custody) | [k457](bugs/k457-old-edition-at-the-start.md) |
| K456 | Each restart gave a liar more of a custodian's disk | fixed | `TestRestartsGiveMadeUpOwnersNoMoreRoom` (custody) | [k456](bugs/k456-accounts-after-a-restart.md) |
| K455 | A liar's trickle of parcels kept a restarted custodian unready | fixed | `TestALapsedOwnersNewParcelsHoldUpNoRestart` (custody) | [k455](bugs/k455-trickle-of-parcels.md) |
| K454 | A short stall set the pace of a relay that had never been overloaded | fixed | `TestAStallSetsThePaceAfterHalfAMinute` (mix) | [k454](bugs/k454-first-stall.md) |
| K453 | A forgery beside a true head kept all relays unready | fixed | `TestAForgeryBesideATrueHeadKeepsNoRelayUnready` (custody) | [k453](bugs/k453-forgery-beside-a-true-head.md) |
| K451 | After an edition that only added a log, a restart waited for a dead relay | fixed | `TestAnEditionThatChangesNoRelayHoldsUpNoRestart` (custody) | [k451](bugs/k451-restart-after-a-new-log.md) |
| K450 | Dormant heads were lost after their sole heir had left | fixed; the rest is K452 | `TestDormantHeadsOutliveTheirSoleHeir`, `TestAnEstateThatNobodyCanAdoptOutlivesItsSoleHeirsLeaving` (custody) | [k450](bugs/k450-sole-heir.md) |
| K437 | A log that was growing when its witness calls began stopped its own pollen | fixed | `TestPollenFollowsALaggingURLThoughTheCallsPassTheTipBy` (witness) | [k437](bugs/k437-calls-that-pass-the-tip.md) |
| K436 | A log was reported for a proof that was in each of its unanswered calls | fixed | `TestAProofInACallThatTheAuditorCannotAnswerIsNotWithheld` (sim) | [k436](bugs/k436-proof-in-an-unanswered-call.md) |
| K435 | After a log's listed key changed, running nodes stopped listing proven forks | fixed | `TestAStoredPieceThatIsNotYetLoadedIsNotReplaced` (ledger) | [k435](bugs/k435-evidence-replaced-before-it-is-loaded.md) |
| K432 | During an overlap, new disks said ready without the old key's pledge | fixed | `TestNewDisksCopyTheOldKeysPledgeDuringAnOverlap` (witness) | [k432](bugs/k432-new-disks-during-an-overlap.md) |
| K431 | When a change of keys was undone, auditors cosigned a second history | fixed | `TestAKeyThatIsListedAgainIsBoundByWhatTheOtherCosignedMeanwhile` (witness) | [k431](bugs/k431-undone-change-of-keys.md) |
| K430 | A true pin from before a theft freed no auditor (caused by K235's fix) | fixed | `TestAPinFromBeforeATheftFreesAuditorsThatRestartInTurn` (sim) | [k430](bugs/k430-pin-from-before-a-theft.md) |
| K417 | The archive lacked files, and Compose stopped an auditor too soon | fixed | `TestTheReleaseArchiveHasTheFilesThatItsDocsLink` (cmd/treepollen), `TestComposeLetsAnAuditorFinishItsRequests` (daemon) | [k417](bugs/k417-packaging.md) |
| K411 | The guide's remedy for `DirectoryBehind` did not work | fixed | `TestTheGuidesRemedyForDirectoryBehindWorks` (sim) | [k411](bugs/k411-directory-behind-remedy.md) |
| K391 | Two more kinds of damage made every start fail | fixed | `TestOnlyDamageMovesAStoreAside` (kv) | [k391](bugs/k391-damaged-options.md) |
| K390 | `--update` joined two Rekor v2 logs at one address | fixed | `TestNoUpdateJoinsTwoRekorsAtOneAddress` (loglist) | [k390](bugs/k390-updated-rekor.md) |
| K389 | A round that was cut short lost the news of a distrust | fixed | `TestADistrustIsToldOnceAcrossRestarts` (client) | [k389](bugs/k389-distrust-untold.md) |
| K388 | An attestation with `root_hash=` made an honest bundle fail | fixed | `TestARootHashWithoutASignatureIsNoHead` (headfile) | [k388](bugs/k388-verity.md) |
| K387 | An honest removal of a key failed all later rounds | fixed | `TestBothClientsReportWhatTheModelSays` (test/clients) | [k387](bugs/k387-set-aside-for-good.md) |
| K386 | Distrust failed a bystander's rounds for good | fixed | `TestBothClientsReportWhatTheModelSays` (test/clients) | [k386](bugs/k386-distrust-for-good.md) |
| K376 | An edition from a keeper's backup removed twelve relays | fixed | `TestAnEditionFromAnOldBackupIsNotPushedOverTheRelaysThatJoinedSince`, `TestPushSendsNothingThatItCouldNotCheck` (cli) | [k376](bugs/k376-pushed-from-a-backup.md) |
| K374 | New auditor keys ended the pollen of logs that had shut down | fixed | `TestThePollenOfALogThatHasShutDownOutlivesNewKeys` (witness) | [k374](bugs/k374-new-keys-end-idle-pollen.md) |
| K373 | An auditor that could not switch to its new key cosigned nothing, and looked healthy | fixed | `TestANodeThatCannotSwitchToItsNewKeySaysSo` (daemon) | [k373](bugs/k373-unswitched-key-looks-healthy.md) |
| K368 | A joined bundle under a new key was dropped in silence | fixed | `TestAJoinedHeadUnderAnUnknownKeyIsAnError` (headfile) | [k368](bugs/k368-joined-new-key.md) |
| K366 | JavaScript replaced saved evidence | fixed | `TestJavaScriptKeepsItsFirstEvidenceAndPutsItsOwnFirst` (test/clients) | [k366](bugs/k366-evidence-replaced.md) |
| K365 | A log was reported for a proof that it gave in a witness call | fixed | `TestProofsThatALogGaveToOneWitnessAreNotWithheld` (sim) | [k365](bugs/k365-witnessed-proof-called-withheld.md) |
| K364 | An early Rekor's shards were reported as a fork | fixed for import and fetching; under a hand-written entry, a file with a closed shard's head still proves a fork | `TestShardsOfOneOriginAreNotOneLog` (cli) | [k364](bugs/k364-early-rekor-shards.md) |
| K363 | Import kept one of two CT logs with one key | fixed | `TestNeitherOfTwoCTLogsWithOneKeyIsImported` (cli) | [k363](bugs/k363-shared-ct-key.md) |
| K362 | A private Rekor decided whether its victim's head was handed in | fixed; a head from a pipe is still refused (exit 1) while neither log nor state names its shard | `TestARekorCannotDisownAHeadByKeepingItsShardBack` (cli) | [k362](bugs/k362-rekor-disowns.md) |
| K361 | A log whose url lagged behind its witness calls stopped its own pollen | fixed | `TestPollenFollowsAURLThatLagsBehindWitnessCalls` (witness) | [k361](bugs/k361-witness-calls-stop-pollen.md) |
| K360 | A victim saved evidence against its own head, and exited 0 | fixed | `TestNewsOfAForkKeepsNoOtherHeadFromItsRound` (client), `TestJavaScriptHoldsSavedEvidenceAgainstAnUnprovenHead` (test/clients) | [k360](bugs/k360-victim-of-news.md) |
| K356 | A retired log's fork was fetched again and again, and never held | fixed, but see K400 | `TestAForkThatIsServedInPlaceOfAConfirmationIsProven` (judge) | [k356](bugs/k356-confirmation-drops-a-fork.md) |
| K355 | A refused call's proof was dropped if its head was known | fixed | `TestARefusedProofToAKnownHeadRefutesAHeldFork` (judge), `TestARefusedProofToACosignedHeadRefutesALaterFork` (sim) | [k355](bugs/k355-refused-proof-to-a-known-head.md) |
| K354 | At 16 kbit/s a client of 24 logs got no answer | fixed | `TestAnAnswerDoesNotShareItsTimeoutWithTheRequest` (client) | [k354](bugs/k354-shared-timeout.md) |
| K353 | A witness call to a starting auditor lost its forked head | fixed | `TestACallToAStartingAuditorStillShowsItsFork` (witness) | [k353](bugs/k353-starting-witness-drops-head.md) |
| K352 | A poll that asked again dropped its first answer | fixed | `TestAPollThatAsksAgainHasEachAnswerJudged` (judge) | [k352](bugs/k352-poll-drops-an-answer.md) |
| K350 | After a planned change of keys, auditors cosigned a second history | fixed | `TestANewKeyIsBoundByWhatTheOldOneCosigned`, `TestANewKeyWaitsForTheLastCopyOfTheOldOnesPledge`, `TestAKeyWithNoTieToTheOldOneBeginsAnew` (witness) | [k350](bugs/k350-new-key-forgets-pledge.md) |
| K340 | A round that reached nobody gave no error (a lead) | fixed | `TestBothClientsReportWhatTheModelSays` (test/clients) | [k340](bugs/k340-silent-rounds.md) |
| K300 | A new disk said ready before its custodian's late report | fixed (simulation only) | `TestANewDiskWaitsForItsParcelsThoughTheirReportIsLate` (custody) | [k300](bugs/k300-late-report.md) |
| K291 | Two kinds of damage made every start fail | fixed | `TestOnlyDamageMovesAStoreAside` (kv) | [k291](bugs/k291-cut-options.md) |
| K290 | `check` fails a leaver | fixed | `TestTheRollHasNodesThatAreLeaving` (sim) | [k290](bugs/k290-leavers-in-the-roll.md) |
| K289 | JavaScript refused a PEM key with text beside it | fixed | `TestBothClientsTakeAPEMKeyWithTextBesideIt` (test/clients) | [k289](bugs/k289-pem-with-text.md) |
| K287 | A sole leaving auditor panics | fixed | `TestASoleAuditorThatLeavesRestartsAndWaitsForASuccessor` (sim) | [k287](bugs/k287-sole-leaver.md) |
| K286 | A node that was down as its overlap ended was locked out | fixed | `TestANodeInItsOverlapTalksWithPeersBeforeAndAfterIt` (peer) | [k286](bugs/k286-locked-out-after-overlap.md) |
| K282 | The Go service logged a client's address | fixed | `TestAnUnfinishedHandInReachesNeitherTheRelayNorTheSitesLog` (goservice) | [k282](bugs/k282-address-in-the-sites-log.md) |
| K281 | `locate` showed the log its victim's size | fixed | `TestLocateAsksOnlyThePlacesThatItIsGiven` (cli) | [k281](bugs/k281-locate-asked-the-log.md) |
| K280 | Erased shares outlived a clean stop | fixed | `TestACleanStopLeavesNoDeletedValueInAReelsFiles` (kv) | [k280](bugs/k280-shares-after-a-stop.md) |
| K276 | JavaScript's snippet printed somebody else's evidence | fixed | `TestTheDocumentedJavaScriptPrintsTheVictimsEvidence` (test/clients) | [k276](bugs/k276-own-evidence-first.md) |
| K275 | A witness cosigned a text without its signed extension line | fixed | `TestACosignatureCoversExtensionLinesThatAnyKeyHasSigned` (head) | [k275](bugs/k275-cosignature-without-extension.md) |
| K274 | A client kept the edition that all nodes had left | fixed | `TestBothClientsReportWhatTheModelSays` (test/clients) | [k274](bugs/k274-losing-edition.md) |
| K273 | A newline after the keeper's key stopped JavaScript at a hand-over | fixed | `TestAKeepersKeyFromAFileFollowsAHandOver` (test/clients) | [k273](bugs/k273-keeper-newline.md) |
| K272 | A witness in hex counted only under the auditor's name | fixed | `TestAWitnessInHexCountsOnceUnderAnyLabel` (head) | [k272](bugs/k272-policy-hex-witness.md) |
| K270 | A policy's second key of a log was ignored | fixed | `TestAPolicyTakesAHeadUnderEachKeyOfItsLog` (head) | [k270](bugs/k270-policy-second-key.md) |
| K269 | A policy listed a distrusted log | fixed | `TestAPolicyTrustsNoDistrustedLog` (head) | [k269](bugs/k269-policy-trusts-distrusted-log.md) |
| K266 | Copies without one signature line got an honest log reported | fixed | `TestACheckpointCountsOnceWhicheverSignaturesACopyHas` (budget) | [k266](bugs/k266-one-checkpoint-counted-twice.md) |
| K264 | A bystander's true head stayed accused | fixed | `TestATicketAcquitsAnAccusedHead` (test/clients) | [k264](bugs/k264-true-head-accused.md) |
| K263 | Joined files lost a fork in silence | fixed | `TestNoHeadOfJoinedFilesIsLostInSilence` (test/clients) | [k263](bugs/k263-joined-files.md) |
| K262 | The round that brought a log's distrust said ok | fixed | `TestBothClientsReportWhatTheModelSays` (test/clients) | [k262](bugs/k262-distrust-hid-the-fork.md) |
| K261 | A head was set aside in silence when its log's key was replaced | fixed | `TestBothClientsReportWhatTheModelSays` (test/clients) | [k261](bugs/k261-replaced-key.md) |
| K260 | Import joined two logs, and auditors reported a fork | fixed; it caused K385 | `TestKeysThatShareAnAddressAreNotOneLog`, `TestNoUpdateGivesACTLogASecondKey` (loglist) | [k260](bugs/k260-two-logs-as-one.md) |
| K259 | Behind the Go service, one address kept others out | fixed | `TestAnUnfinishedHandInReachesNeitherTheRelayNorTheSitesLog`, `TestAClientThatReadsNothingHoldsNoConnectionToTheRelay` (goservice) | [k259](bugs/k259-unfinished-hand-ins.md) |
| K257 | A checkpoint without its blank line took the next head along | fixed (not if that head itself has extensions that look like a head's start) | `TestAHeadWithoutItsBlankLineLeavesTheNextOneWhole` (intake) | [k257](bugs/k257-damaged-neighbour.md) |
| K256 | Many forked heads of one size hid the true one at its homes | fixed | `TestManyForkedCopiesHideNoTrueOne`, `TestACopyThatComesAfterItsPublicRivalIsPairedWithIt` (judge) | [k256](bugs/k256-twins-hide-the-true-copy.md) |
| K255 | A head in the almanac was not compared with its rival | fixed | `TestAPageShowsAForkWhileItsHomesAndItsLogAreAway` (sim) | [k255](bugs/k255-page-hides-a-fork.md) |
| K253 | Heads went up again after their receipts | fixed | `TestAHeadWithAReceiptIsNotOfferedAgainThoughItsParcelStays` (custody) | [k253](bugs/k253-backlog-circles.md) |
| K252 | A fork waited behind its address's heads; admission opened in a stall | fixed | `TestNewcomersPassNoHeadWithoutEnd` (backlog), `TestWelcome` (relay), `TestASlowRoadIsSoonKnownAndARestartDoesNotHideIt` (mix) | [k252](bugs/k252-behind-its-own-address.md) |
| K251 | Recovered heads waited behind every newcomer | fixed | `TestNewcomersPassNoHeadWithoutEnd` (backlog) | [k251](bugs/k251-recovered-heads-starve.md) |
| K249 | A custodian waited 138 s for the heirs of a live owner | fixed: 18 s | `TestACustodianThatIsCutOffFromALiveOwnerWaitsForNoHeir` (custody) | [k249](bugs/k249-heirs-of-a-live-owner.md) |
| K248 | A liar filled a custodian past its budget | fixed | `TestOwnersThatOneRelayMakesUpShareOnePool` (custody) | [k248](bugs/k248-filled-custody.md) |
| K247 | A made-up parcel kept relays unready after a restart | fixed | `TestAMadeUpEstateKeepsNoRelayUnready` (custody) | [k247](bugs/k247-left-parcel.md) |
| K246 | Junk in an honest relay's name kept its fork in | fixed | `TestJunkInARelaysNameSpendsNoneOfItsEstatesAllowance` (custody) | [k246](bugs/k246-drained-estate.md) |
| K245 | A liar's bequest pushed out acknowledged heads | fixed; K410 and K458 are other ways to that loss | `TestWhatALiarBequeathsDisplacesNoDormantHead` (custody) | [k245](bugs/k245-bequeathed-junk.md) |
| K244 | One record with made-up signers stopped all receipts | fixed | `TestMadeUpSignersCostLittleBeforeTheyAreRefused` (home) | [k244](bugs/k244-made-up-signers.md) |
| K242 | A crowd dated centuries back made relays release lone heads | fixed | `TestACrowdOfAnyDateGivesACutoffInThePast` (round), `TestNewsOfACutoffThatIsYetToComeFreesNothing` (mix) | [k242](bugs/k242-backdated-crowd.md) |
| K241 | When all leave, a fork becomes the branch | fixed | `TestSuccessorsOfAllNodesKeepTheCosignedBranch`, `TestSuccessorsAreReadyOnlyWithTheLeaversPledges` (sim) | [k241](bugs/k241-leavers-branch.md) |
| K240 | Two JavaScript clients on one asynchronous storage lost a head | fixed within a program; separate Node processes or workers need their own storage (`getItem`/`setItem` give no lock; in docs/client.md) | `TestJavaScriptClientsOnOneStorageLoseNoHead` (test/clients) | [k240](bugs/k240-shared-storage.md) |
| K238 | All say ready before leavers' public heads are copied | fixed | `TestLeaversWaitUntilTheirPublicHeadsAreCopied` (sim) | [k238](bugs/k238-leavers-records.md) |
| K237 | No hashes are taken from leavers before the first fold | fixed | `TestSuccessorsTakeTheHashesThoughNoHeadWasFolded` (sim) | [k237](bugs/k237-leavers-hashes.md) |
| K236 | Successors say ready without unlinked hashes; a partial graft counts as whole | fixed | `TestLeaversWaitUntilTheLogLinksTheirBranchToTheSuccessors`, `TestSuccessorsTakeTheHashesOfADarkLogWithAPin`, `TestAReplacementWaitsForUnlinkedHashesThoughNoHeadWasFolded` (sim), `TestCrumbsThatHangOnlyInPartAreNotRefilled` (mirror) | [k236](bugs/k236-unlinked-hashes.md) |
| K235 | A key replaced while its log is down loses hashes at restarts or new disks | fixed, but for forgotten keys (K320) | `TestHashesOutliveAKeyThatIsReplacedWhileItsLogIsDown`, `TestASoleAuditorsNewDiskIsNotReadyWithoutTheRelaysArchives` (sim) | [k235](bugs/k235-hashes-between-keys.md) |
| K234 | Swapping a log's keys, or dropping the first, deleted its evidence and made honest nodes ban each other | fixed | `TestNoChangeOfALogsKeysLosesAHeadOrMakesAForger` (sim), `TestAnUpgradeKeepsWhatTheReleaseNamedByItsFirstKey` (e2e) | [k234](bugs/k234-order-of-keys.md) |
| K233 | Former custodians said ready with an absent owner's last copies | fixed | `TestFormerCustodiansAnswerForAnOwnerThatIsAway` (custody) | [k233](bugs/k233-former-custodians.md) |
| K232 | Heirs did not ask leaving key holders | fixed | `TestHeirsGetTheSharesOfLeavingKeyHolders` (custody) | [k232](bugs/k232-leaving-key-holders.md) |
| K231 | With long backlogs, new disks in turn lost heads | fixed | `TestTwoRelaysWithFullCustodyGetReadyForEachNewDisk` (custody) | [k231](bugs/k231-ready-before-the-heirs.md) |
| K230 | Large parcels stayed with old custodians after zones or relays joined | fixed | `TestALargeParcelFollowsNewZones` (custody) | [k230](bugs/k230-large-parcels-stay.md) |
| K222 | Parcels whose key is gone were kept and asked for without end | fixed for removed owners; kept on purpose while the owner is listed, or with escrow | `TestAParcelWhoseKeyIsGoneIsSeldomAskedForAndGoesInTheEnd` (custody) | [k222](bugs/k222-parcels-without-a-key.md) |
| I14 | Ready after a removal, with too few custodians and no escrow | fixed | `TestARestartedOwnerWithoutEscrowIsUnreadyUntilItHasMovedItsParcels` (custody) | [i14](bugs/i14-ready-with-stale-escrow.md) |
| U3 | A relay on a slow link kept its heads from its heirs, or never got large ones out | fixed; not measured at full size | `TestAFullBacklogBehindASlowUplinkGetsOutInTenMinutes`, `TestHeirsCarryABacklogThatItsUplinkCannot` (sim) | [u3](bugs/u3-slow-uplink.md) |
| K111 | The rig reported a folded head as lost | fixed | `TestOnlyAHeadThatCanHaveBeenFoldedMayBeGone` (check), `TestTheRecordSaysForHowLongNoLookUpWasAnswered` (observe) | [k111](bugs/k111-folded-unseen.md) |
| K140 | With rounds a minute apart, naming a dropper could take over two minutes | fixed | `TestWithRoundsAMinuteApartADropperIsNamedWithinTwoMinutes` (sim), `TestWithRoundsAMinuteApartAllAuditorsNameADropperWheneverItTurns` (lookout) | [canaries](canaries.md) |
| K145 | A new disk counted fewer forks, and could leave a rival without evidence | fixed | `TestWhoeverHasReadAPeersListHasAsManyPieces` (ledger), `TestANewDiskThatPairsRivalsAnotherWayIsReadyOnlyWithAsMuchEvidence` (sim) | [order](bugs/evidence-in-another-order.md) |
| K158 | A node waited for its turn to switch under a key that no longer counted | fixed | `TestANodeWaitsForItsTurnOnlyWhileItsOldKeyCounts` (daemon) | [k158](bugs/k158-dead-key.md) |
| K151 | A quiet relay found a damaged page a round late | fixed | `TestScrubbingGoesOnPastTheEndOfALap` (library) | [k101](bugs/k101-almanac-under-faults.md) |
| K85 | Heads waited while their owner could not fetch them from the last few custodians | fixed; they still wait for as long as the owner's link needs for the parcels | `TestHeadsGetOutThoughTheirOwnerCannotFetchThemFromTheLastFewCustodians`, `TestParcelsThatAnOwnerCannotFetchAreGivenBack` (custody) | [custody](custody-second-look.md) |
| K84 | An erased key share stayed in its holder's raw files, beside a backlog without a bound in time | fixed: it is gone within about two minutes | `TestAnErasedShareLeavesTheRawFilesBesideABacklog` (custody), `TestADeletedValueSoonLeavesAReelsFiles` (kv) | [files](custody-files.md) |
| K134 | After backups of b7e22d2 were restored in turn, an auditor showed a proven head as unresolved | fixed | `TestAReadyAuditorOnANewDiskShowsNoProvenHeadAsUnresolved` (sim) | [k134](bugs/k134-restored-verdicts.md) |
| K133 | Full relays beside a lost auditor answer `retry`, and name no problem | fixed: they name it | `TestFullRelaysBesideALostAuditorTakeHeadsOrSayWhyNot` (sim) | [gaps](store-gaps.md) |
| K100 | A proof to another auditor's tip left its head unresolved for good | fixed, while a home has the link | `TestAPolledHeadWhoseProofComesAfterTheNextHeadBecomesCommon`, `TestAProofToAnUnpublishedTipCountsAtEveryAuditor` (sim) | [k82](bugs/k82-one-request-a-second.md) |
| K131 | A relay on a short fork proved no newer head | fixed | `TestARelayThatFollowedAShortForkProvesNewerHeads` (sim) | [h10](bugs/h10-one-lying-poll.md) |
| K130 | A new auditor took the tip of one that the log lied to, or lacked what a sole auditor had proven before the log went back | fixed | `TestANewAuditorTakesNoTipFromOneThatTheLogLiedTo`, `TestANewAuditorKnowsAProvenHeadThoughTheLogHasGoneBack` (sim) | [k83](bugs/k83-led-onto-a-fork.md) |
| K54 | The clock was read once | fixed | `TestAClockThatWasAYearBehindAtTheStartIsFollowed` (clock), `TestANodeStartsAnewOnlyForAStepThatLastsAndThatOtherMachinesShare` (daemon) | [k54](bugs/k54-editions-clock-cgo.md) |
| K102 | A tag in the signature of a bound head left its relay | fixed | `TestATagInTheSignatureOfABoundHeadNeverLeavesTheRelay`, `TestABoundHeadThatNeedsAReceiptGoesUpWithoutItsTag` (sim) | [k101](bugs/k101-almanac-under-faults.md) |
| | One dead auditor, or one missed link, kept all nodes touring | fixed in simulation | `TestADeadAuditorKeepsNobodyTouringTheLiving`, `TestAFewBadLinksBetweenAuditorsStartNoTour` (feed; only the second was seen to fail without its fix) | [beat](the-beat.md) |
| | Honest heads kept all auditors polling the Unresolved lane | fixed | `TestAnHonestLogsHeadsKeepNoAuditorPollingTheUnresolvedLane` (sim) | [beat](the-beat.md) |
| | A relay whose clients had just come waited for a quiet one's beat, and sealed public heads meanwhile | fixed | `TestARelayWhoseClientsHaveJustComeWaitsForNoSlowBeat` (feed) | [beat](the-beat.md) |
| | A relay told its auditors of a new directory only when a held poll ended | fixed | `TestRemovingARelayDoesNotMakeTheOthersWaitForTheHomes` (sim) | [beat](the-beat.md) |
| K104 | Deleted or damaged pages were mended late or never | fixed | `TestAFolderThatWasDeletedWorksAgain` (blobs), `TestOneTurnOfScrubbingFindsThatAllPagesAreGone` (library), `TestAQuietHolderMendsAPageInTheRoundThatFindsItsDamage` (sim) | [k101](bugs/k101-almanac-under-faults.md) |
| K103 | An editor that was cut off gave up all its pages | fixed | `TestAnEditorThatIsCutOffGivesUpNoPage` (sim) | [k101](bugs/k101-almanac-under-faults.md) |
| K101 | A wiped relay was ready without the almanac pages that it had promised | fixed | `TestAWipedHolderGetsItsPagesWithoutAuditors`, `TestAWipedHolderGetsItsPagesFromAuditorsThatHaveRestarted`, `TestAWipedHolderWaitsForTheOtherHolders` (sim) | [k101](bugs/k101-almanac-under-faults.md) |
| K123 | A group's own key was taken as one of its keepers | fixed | `TestARunningNetworkMovesToTwoOfThreeKeepersAndReplacesAStolenKey` (cmd/treepollen) | [k120](bugs/k120-first-use.md) |
| K122 | With rare crowds, an honest relay that restarted twice was named as dropping | fixed | `TestWithRareCrowdsNoFaultGetsARelayBlamed` (sim) | [k120](bugs/k120-first-use.md) |
| K121 | A relay that drops was cleared whenever its sender restarted or changed | fixed | `TestARelayThatDropsStaysNamedWhenItsSenderRestarts` (sim) | [k120](bugs/k120-first-use.md) |
| K120 | The Go service example unpacked compressed answers | fixed | `TestTheSitePassesOnCompressionAndNoCookie` (goservice) | [k120](bugs/k120-first-use.md) |
| | Custody read all heads into memory at a start, or to replace copies | fixed | `TestALongBacklogIsNeverInMemoryAtOnce` (custody) | [beat](custody-beat.md) |
| C17 | An owner stayed short of copies beside a crowded custodian | fixed | `TestACustodianWithRoomForOneSetOfStandInsKeepsIt` (custody) | [c17](bugs/c17-short-beside-a-crowded-custodian.md) |
| C16 | A new disk did not wait for heirs that came late | fixed | `TestANewDiskWaitsForHeirsThatAreLate` (custody) | [c16](bugs/c16-clean-stop.md) |
| C12 | Backups that no live owner could tell from intact disks lost a dead relay's heads | fixed | `TestBackupsThatNoOwnerCanTellFromIntactDisksWaitForTheHeirs` (custody), `TestBackupsRestoredInTurnWhileAllRestartKeepADeadRelaysFork` (e2e) | [c12](bugs/c12-slow-swaps.md) |
| K48 (partition) | Almost nothing left relays in a partition's first 10 s | fixed; 3 s are left | `TestHeadsLeaveWithinSecondsOfAPartition` (mix) | [k48](bugs/k48-overload.md) |
| K48 (young fork) | A fork that the mirror refuted after its `retry` stayed spare | fixed | `TestAForkThatTheMirrorRefutesAfterItsRetryPassesTheBacklog` (sim) | [k48](bugs/k48-overload.md) |
| K110 | A flood made quiet relays wait (never released) | fixed | `TestFloodingRelaysLeaveTheQuietOnesNoBacklog` (mix) | [k89](bugs/k89-shortage.md) |
| B9 | On a slow link, a client with a backlog never got another verdict | fixed: 250 heads at 16 kbit/s | `TestABacklogIsProvenOverAVerySlowLink` (client), `TestAnAnswerCanBeUnpackedAsItArrives` (squeeze), `TestJavaScriptHandsABacklogInByPortions` (clients) | [b9](bugs/b9-slow-link.md) |
| K71 | An overloaded relay serves clients that have left | fixed | `TestAClientThatLeftTheKernelsQueueCostsNoParcel` (intake) | [door](door-and-admission.md) |
| U2 | A replayed receipt freed a head that reached no auditor | fixed | `TestAReplayedReceiptEndsNoOffer` (mix, runner) | [u2](bugs/u2-replayed-receipt.md) |
| Y2 | A proven old head is kept by three auditors and no relay | fixed | `TestAProvenHeadOutlivesTheDisksOfItsThreeHomes` (sim) | [y2](bugs/y2-three-homes.md) |
| A6 | A head under one key hid the same fork under another | fixed | `TestAHeadUnderARemovedKeyHidesNoForkUnderTheListedOne`, `TestAForkHandedInUnderTwoListedKeysAtOnceOutlivesEither`, `TestTheReceiptForOneSignatureDoesNotFreeTheOther`, `TestWithOneAuditorBothSignaturesOfAnUnresolvedForkOutliveNewDisks`, `TestASecondSignatureOfASettledHeadGoesUpIfThatMayBeAFork` (sim); `TestAnIrregularForkUnderTwoListedKeysOutlivesTheFirst`, `TestAForkUnderFiveListedKeysOutlivesTheFirstFour` (sim) | [A6](bugs/a6-shadow-at-auditors.md) |
| V4 | Relays answered `retry` for a log long after its outage | fixed | `TestALogIsOpenedAgainSoonAfterItsHeadsHaveTheirProofs`, `TestALogWithConflictingHeadsInTheSafesIsOpenedAgainSoon`; `TestALogWithNothingInARelaysSafeIsOpenedAgainSoon` (sim) | [v4](bugs/v4-closed-after-outage.md) |
| Y6 | With full safes and two dead relays, adding a relay made every live relay unready. | fixed | `TestAJoinBesideTwoDeadRelaysLeavesFullSafesReady` (sim); its last step | [y6](bugs/y6-join-beside-dead-relays.md) |
| K83 | A log could lead auditors onto a fork that only a client brought, or have it shown as consistent | fixed | `TestAuditorsFollowAnIdleLogPastTheForkThatItProvedForAClient`, `TestAForkThatAnIdleLogProvesOnlyForItsVictimIsNeverConsistent` (sim) | [k83](bugs/k83-led-onto-a-fork.md) |
| K86 | Heads above a retired log's stale checkpoint stay unresolved | fixed | `TestAHeadAboveARetiredLogsStaleCheckpointGetsItsVerdict` (sim) | [k83](bugs/k83-led-onto-a-fork.md) |
| K97 | A log that lied to one auditor and went dark led every auditor onto the fork for good | fixed once the log is back | `TestALogThatLiesToOneAuditorAndGoesDarkMisleadsNoOther`, `TestAuditorsThatTookAForkOnAnothersWordCosignTheTrueBranch`, `TestAForkThatOneAuditorPolledIsNoPollenThoughTheLogGoesDark` (sim) | [k189](bugs/k189-kept-on-a-fork.md) |
| K98 | Restarts put every auditor on a fork that one had polled | fixed | `TestRestartsLeadNoAuditorOntoAForkThatAnotherPolled` (sim) | [k83](bugs/k83-led-onto-a-fork.md) |
| ST2 | Beside few auditors, a relay without room said ready, and new disks in turn lost heads | fixed | `TestBesideFewAuditorsARelayWithoutRoomForItsCopiesIsNotRestored` (home) | [store-gaps](store-gaps.md) |
| ST3 | A skipped serial beside a dead auditor left every node unready | fixed | `TestASkippedSerialBesideADeadNodeLeavesTheRestRestored` (home) | [store-gaps](store-gaps.md) |
| ST4 | A lost auditor's last heads stayed on two disks for hours | fixed | `TestAHeadInTheOutboxOfALostAuditorReachesItsRelays` (home) | [store-gaps](store-gaps.md) |
| ST5 | A lying relay could stall a refill, backdate copies, or fill another's room | fixed | `home/liars_test.go` | [store-gaps](store-gaps.md) |
| K99 | Under a strict rate limit, questions backed off while polls took the turns | fixed | `TestWaitingInLineLengthensNoPause` (judge) | [k82](bugs/k82-one-request-a-second.md) |
| K68 | Three lying heirs made custodians delete an acknowledged fork | fixed | `TestNoNumberOfLiarsMakesACustodianDeleteItsCopy`, `TestTheMostLiarsThatTheRuleAllowsAndTwoCrashesLoseNothing` (custody), `TestLiarsInTheWorstPlaces` (scenarios) | [k68](bugs/k68-lying-heirs.md) |
| K69 | Three colluding custodians opened a relay's parcels | fixed | `TestUnderOnePercentOfNetworksHaveARelayAtRisk`, `TestTheMostLiarsThatTheRuleAllowsOpenNothing` (custody) | [k69](bugs/k69-epoch-keys.md) |
| C15 | Removing a dead relay while all heirs are crowded kept the others unready | fixed | `TestRelaysAreReadyAfterARemovalThoughAllHeirsAreCrowded` (custody) | [c15](bugs/c15-unready-with-crowded-heirs.md) |
| K72 | Removing a forked log, or its key, ended its clients' alarms | fixed | `TestNoEditionEndsAnAlarm` | [k72](bugs/k72-removal-ends-alarm.md) |
| K73 | `Add` returned nil for a head known to be forked | fixed | `TestSavedEvidenceIsToldBeforeAnyRound` | [k73](bugs/k73-add-hid-a-known-fork.md) |
| K74 | `logs import` guessed APIs, skipped in silence, and advised joining checksum databases | fixed | `TestAForkOfAnImportedLogWithOnlyTilesIsProven`, `TestImportFollowsEitherRekorWithAnyKey`, `TestImportLeavesNothingOutInSilence`, `TestTwoChecksumDatabasesAreNeverJoined` | [k74](bugs/k74-guessed-apis.md) |
| K78 | A round could start at the last round's relay | fixed | `TestNoRoundStartsWhereTheLastDid` | [k78](bugs/k78-same-first-relay.md) |
| K79 | The cron line called a fetched log a used one | fixed | `TestCronCommand` | [k79](bugs/k79-fetching-is-no-use.md) |
| K76 | Pages were green while a relay's heads were stuck | fixed | `TestRelaysWithNoCrowdAreNamedWhetherOrNotTheyHoldAHead`, `TestRelaysThatGetNoReceiptsAreNamedWhetherOrNotTheyHoldAHead` | [k76](bugs/k76-green-while-stuck.md) |
| K77 | A banner led to another log's evidence, a page showed two states, and an unreachable auditor looked healthy | fixed | `TestEachBannerLeadsToItsOwnEvidenceAndNoReloadClosesIt`, `TestThePageShowsOneStateWhileHeadsAreJudged`, `TestANodeThatCannotBeCalledIsNamedAndCallsNoOtherSilent` | [k77](bugs/k77-pages-at-odds.md) |
| K30 | A log whose tags nothing dates looked within its budget | shown as unknown | `TestALogWithoutAURLThatCallsTooOftenIsNeverWithinItsBudget`, `TestEveryNodeSaysHowWellTaggingIsKnown` | [k30](bugs/k30-tags-not-caught.md) |
| C11 | The same, behind a checkpoint below the tip | shown as unknown | `TestACacheThatStaysBelowANewDisksTipGetsNoLogReported` | [c11](bugs/c11-checkpoint-below-the-tip.md) |
| K31 | A restart ended a report, or kept it from other auditors | fixed | `TestAReportOfTaggingOutlivesARestartAndAStepOfTheClock`, `TestReportsSpreadThoughTheirAuditorStoppedAtOnce` | [k31](bugs/k31-reports-that-end.md) |
| K75 | Heads above a stale checkpoint got no verdict | fixed | `TestHeadsAboveAStaleCheckpointGetTheirVerdicts`, `TestAHeadThatOneAuditorPolledIsNoPollenThoughTheLogProvesItToAll` (sim) | [k75](bugs/k75-heads-above-the-tip.md) |
| K80 | A current head left one auditor's feed | fixed | `TestAHeadThatRelaysHaveStaysPublicWhenAnotherAuditorClearsIt` (judge) | [k80](bugs/k80-cleared-current-head.md) |
| K81 | Front ends that answer strictly in turn held auditors back | fixed | `TestFrontEndsThatAnswerStrictlyInTurnHoldNoAuditorBack` (sim) | [k81](bugs/k81-front-ends-in-turn.md) |
| K82 | A log that allows one request a second had heads left unresolved | fixed, but slower than b7e22d2 | `TestALogThatAllowsAllAuditorsOneRequestASecondHasItsHeadsJudged` (sim) | [k82](bugs/k82-one-request-a-second.md) |
| B11 | A log's own `poll` interval stopped its pollen | fixed | `TestThePollenOfASlowlyPolledLogKeepsUp` (sim) | [b11](bugs/b11-slow-poll-pollen.md) |
| B12 | The pollen of a busy log missed its quorum | fixed | `TestEveryAuditorCosignsTheSameHeadsOfABusyLog`, `TestThePollenOfABusyLogWithoutTilesKeepsMoving`, `TestThePollenOfABusyLogGetsAQuorumAboveEight` (sim) | [b12](bugs/b12-busy-log-pollen.md) |
| K21 | Honest heads were never proven to a client | fixed | `TestLogsTakeTurnsInAFullPollenThatHasNoRoomForAll` (pollen), `TestEveryAuditorCosignsTheSameHeadsOfABusyLog` (sim) | [k21](bugs/k21-never-proven.md) |
| T1 | An auditor that was away when a log without a url got its branch took a fork for it; two first calls began two branches | fixed | `TestFirstCallsAtOneMomentBeginOneBranch`, `TestRivalFirstCallsEndInOneBranchThoughVotesAreLost`, `TestAPinLetsOneAuditorBeginAndBindsThoseThatWereAway` (sim) | [t1](bugs/t1-away-while-a-branch-began.md) |
| T3 | A disk that was short of its pledge's holders took a fork for its branch | fixed | `TestAnEmptyDiskThatReachesNoHolderFollowsNoPollOntoAFork`, `TestAnOldDiskThatReachesNoHolderFollowsNoPollPastItsPledge`, `TestAnAuditorWhoseBranchConflictsWithItsPledgeTakesNoSide` (sim) | [t3](bugs/t3-empty-disk-short-of-keepers.md) |
| G9 | After a log's key was removed, a wiped auditor took a polled fork for its branch | fixed | `TestAPledgeUnderARemovedKeyOutlastsALogThatGoesOnLying`, `TestAnOldPinDoesNotReplaceAPledgeUnderARemovedKey` (sim) | [g9](bugs/g9-polled-past-a-removed-key.md) |
| G10 | A sole auditor's successor began below its last cosigned head | fixed | `TestASoleAuditorsSuccessorBeginsAtItsLastCosignedHead`, `TestARelayCannotMakeUpAPredecessor` (sim) | [g10](bugs/g10-successor-begins-too-low.md) |
| I6 | New disks in turn, while a log or key was unlisted, lost its heads, hashes and evidence | fixed: if the directory has lost the key, the last holder is not ready | `TestTheHeadsOfALogThatAnEarlierReleaseRemovedOutliveNewDisksInTurn`, `TestTheLastNodeWithAForkUnderAForgottenKeyIsNotReadyUntilAnEditionListsThat` (sim) | [i6](bugs/i6-disks-while-unlisted.md) |
| Q8 | With under three auditors, new disks in turn lost settled and folded heads, also after auditors were removed | fixed: a sole auditor whose hashes exceed the archives is not ready | `TestTheOnlyAuditorIsNotReadyWhileItAloneHasTheHashesOfFoldedHeads`, `TestAHeadThatThreeAuditorsFoldedOutlivesTheDiskOfTheLastOne` (sim) | [q8](bugs/q8-settled-heads.md) |
| M1 | Clients of `treepollen/1` never got an old head proven, filled up, and could then miss a fork | closed: they must be upgraded, and the code for them is gone | none | [m1](bugs/m1-old-clients.md) |
| S8 | A client of `treepollen/1` with a long list of relays still fills up | closed with M1 | none | [s8](bugs/s8-old-client-many-relays.md) |
| Z1 | Whoever shared a client's address could ask whether it handed a head in | fixed | `TestAClientThatNeverCollectsLeavesNoTraceAtItsAddress` (relay) | [z1](bugs/z1-neighbour-asks-for-a-proof.md) |
| W6 | An irregular head keeps a wiped auditor of f14c0f3 unready | closed: earlier releases no longer talk to this one | `TestANewAuditorAmongReleasedOnesGivesNoAllClear` (e2e) | [w6](bugs/w6-old-auditor-and-irregular-heads.md) |
| K90 | An auditor that had just inherited a branch cosigned a rival first head | fixed | `TestAFirstCallIsTiedToABranchThatHasNoPublicHeadYet` (sim) | [pins](pins-and-first-calls.md) |
| K91 | A head off a polled log's pin was cosigned before the first poll | fixed | `TestAPinBindsAWitnessCallThatComesBeforeTheFirstPoll` (sim) | [pins](pins-and-first-calls.md) |
| K92 | A retired log with a pin got no branch, and a lone fork no evidence | fixed | `TestARetiredLogIsFollowedFromItsPin` (sim) | [pins](pins-and-first-calls.md) |
| K93 | A wrong pin showed no problem, and outlived its removal | fixed | `TestAWrongPinIsAProblemUntilItIsMendedOrRemoved` (sim) | [pins](pins-and-first-calls.md) |
| K94 | A pin above the tip froze auditors that had cosigned nothing | fixed | `TestAPinAboveTheTipStopsNoBranchThatHasBegun` (sim) | [pins](pins-and-first-calls.md) |
| K95 | One lying relay kept every new log without a url from beginning | fixed | `TestARelayThatBoastsOfAPledgeKeepsNoLogFromBeginning` (pledge) | [pins](pins-and-first-calls.md) |
| K96 | An auditor that its standby had passed gave even an honest log 503 for good | fixed | `TestAnAuditorThatItsStandbyHasPassedGoesOnWithAnHonestLog`, `TestAnAuditorThatFollowsAForkOfItsStandbysPledgeCosignsNeitherAndSaysWhy` (sim) | [loose chains](loose-chains.md) |
| F18 | An honest head that was open when its key was dropped stayed unresolved | fixed | `TestAnHonestHeadThatIsOpenWhenItsKeyIsDroppedGetsItsVerdict` (sim) | [f18](bugs/f18-open-when-its-key-is-dropped.md) |
| F19 | After a log's old key was dropped, one new auditor disk left forks unproven once the log was dark | fixed | `TestHeadsUnderADroppedKeyExposeRivalsAfterANewDisk` (sim) | [f19](bugs/f19-dropped-key-and-new-disk.md) |
| I11 | hashes of folded heads from before a log had tiles were not copied to their new homes | fixed | `TestCrumbsFromBeforeALogHadTilesAreRefilled` (mirror) | [I11](bugs/i11-a-log-gets-tiles.md) |
| O1 | if a home was down during an edition that removed the other two, all said ready before its folded heads were copied | fixed | `TestAllAreReadyOnlyWithTheHashesOfAHomeThatMissedAnEdition` (sim) | [O1](bugs/o1-a-home-misses-an-edition.md) |
| O3 | a wiped auditor whose pledge was above the others' tips said ready without the hashes of folded heads | fixed | `TestAWipedAuditorWhosePledgeIsAboveAllTipsGetsItsHashes`, `TestAWipedAuditorWhosePledgePassedItsOwnTipByGetsItsHashes` (sim) | [O3](bugs/o3-pledge-above-the-tips.md) |
| W3 | One auditor called both sides of an unproven fork `consistent` | fixed | `TestNoAuditorCallsBothSidesOfAnUnprovenForkConsistent`, `TestAuditorsOfABusyLogWithoutTilesTakeEachOthersProofs` (sim), `TestACopyFromAnotherBranchOfAPolledLogIsNotConsistent`, `TestAProofToAnUnknownTreeOfAPolledLogClearsNoHead` (judge) | [w3](bugs/w3-both-sides-consistent.md) |
| Y3 | Relays that joined side by side said ready with empty safes. | fixed | `TestManyRelaysThatJoinWithoutAuditorsAreReadyOnlyWithTheirDeposits`, `TestRelaysThatWereDownWhileManyJoinedAreReadyOnlyWithTheirDeposits` (sim) | [y3](bugs/y3-empty-joiners.md) |
| Y4 | Any change of the relays made all of them unready for a scan of the homes' copies. | fixed | `TestRemovingARelayDoesNotMakeTheOthersWaitForTheHomes` (sim) | [y4](bugs/y4-relay-change-waits-for-homes.md) |
| Y5 | Relays' disks replaced while a log was unlisted lost its deposits, and said ready without them once it was listed again. | fixed, for removals that this release signs | `TestDisksReplacedWhileALogWasUnlistedAreReadyOnlyWithItsDeposits` (sim), `TestAStolenFormerKeyLeavesAListedLogItsRoom` (home) | [y5](bugs/y5-unlisted-deposits.md) |
| C10 | While an auditor was down, a rolling upgrade from f14c0f3 waited at a node that lacked its pledge | fixed | `TestAHolderWithoutAPledgeWaitsForASilentOne` (pledge) | [c10](bugs/c10-upgrade-waits-for-older-keepers.md) |
| D5 | After an upgrade from b7e22d2 with a holder down, healthy nodes stayed unready | fixed | `TestARelayIsRestoredByAnUpgradedAuditorWhileAnotherHolderIsDown`, `TestAnUpgradedAuditorIsRestoredAfterARestartWhileAHolderIsDown` (home) | [d5](bugs/d5-upgrade-with-a-holder-down.md) |
| D7 | Relays' disks replaced in quick turn, each once the last says ready, lost heads that were still in custody | fixed | `TestWipingRelaysInTurnLosesNoHeadInCustody` (sim), `TestAReadyCustodianLeavesEveryHeadWithItsCopies`, `TestDisksReplacedInTurnWaitForASilentOwner` (custody) | [d7](bugs/d7-custody-in-turn.md) |
| H8 | The polls of a retired log that still grew kept each other going | fixed | `TestARetiredLogThatGrowsIsLeftAloneOnceItsHeadsAreJudged` (sim) | [h8](bugs/h8-polls-keep-going.md) |
| K63 | No scenario slowed a link, hung a disk or folded during faults | fixed | `TestTwoCoreSet` (scenarios); `TestOnlyAHeadThatCanHaveBeenFoldedMayBeGone` (check) | [k63](bugs/k63-faults.md) |
| V3 | A relay on a new disk did not get its deposits back | fixed | `TestFullSafesKeepTheirDepositsThroughNewDisksInTurn`, `TestANewDiskAmongSilentNeighboursIsNotReadyWithoutItsDeposits`, `TestHomesTakeNoRoomFromTheDepositsOfSilentNeighbours` (sim) | [v3](bugs/v3-safe-refill.md) |
| F10 | A wiped auditor listed a fork again, and dated it anew | fixed | `TestANewDiskListsNoForkAgain`, `TestEvidenceThatANewDiskMakesAgainKeepsItsDate` (sim) | [f10](bugs/f10-forks-listed-again.md) |
| F13 | Floods took a relay past 256 MiB | fixed; the bounds are shares of one limit | `TestFloodsTogetherDoNotFillARelay`, `TestFloodsFromThousandsOfAddressesDoNotFillARelay`, `TestUnfinishedHandshakesDoNotFillARelay` (floods), `TestNoHeaderMakesAConnectionLarge` (intake) | [f13](bugs/f13-floods-together.md) |
| S2 | A Rekor log hid a fork behind white space or control characters in its checkpoint | fixed | `TestNothingAroundASignatureHidesAHeldHead`, `TestAHeadWithASignedTabIsTaken` (head), `TestBothClientsTakeIrregularHeadsAlike` (clients), `TestTheParcelsOfAReleaseOutliveAnUpgrade` (e2e) | [s2](bugs/s2-around-the-signature.md) |
| R4 | A wiped auditor is slow to get the hashes of folded heads | fixed | `TestTheEndsOfTilesAreRefilledInSeconds` (mirror); `TestTwoCoreSet` (scenarios) | [r4](bugs/r4-slow-crumbs.md) |
| K1 | Old heads were rationed, so honest traffic kept acknowledged forks from the auditors | fixed | `TestTwoCoreSet` (old-heads, log-idle), `TestSixtyRelaySet` (scenarios), `TestAForkFromMonthsAgoIsExposed`, `TestEightPacedAddressesDelayNoOldFork` (sim) | [k1](bugs/k1-rationed-old-heads.md) |
| K2 | A dead relay's old heads were rationed, and got no new copies | fixed | `TestAnOldEstateGetsNewCopiesAsDisksFail`, `TestAnEstateTooLargeForItsHeirsSurvivesTwoMoreCrashes` (custody) | [k2](bugs/k2-heir-ration.md) |
| K3, C7 | Heads that only a removed relay or auditor had sent out reached no auditor | fixed | `TestAForkThatOnlyARemovedAuditorSawIsProven` (sim) | [k3](bugs/k3-departed-publisher.md) |
| K4 | A refilled auditor lacked heads, and later forks reached none | fixed | `TestAuditorsThatAllLoseTheirDisksGetTheSettledHeadsBackFromRelays` (sim) | [k4](bugs/k4-refill.md) |
| K5, P5, P6 | New disks and backups lost the hashes of folded heads | fixed | `TestWipingAuditorsInTurnLosesNoHash` (sim) | [k5](bugs/k5-hashes-lost.md) |
| K6 | A damaged manifest left a ready auditor without some heads for good | fixed | `TestADamagedManifestLeavesNoGap` (kv) | [k6](bugs/k6-damaged-manifest.md) |
| K7 | Replacing relays as the guide said lost an acknowledged fork | fixed | `TestReplacingRelaysAsSoonAsAllAreReadyLosesNothing` (custody) | [k7](bugs/k7-replacing-relays.md) |
| K8 | A relisted log did not get its evidence and heads back | fixed | `TestAnAuditorThatCaughtUpWhileALogWasUnlistedGetsItsForkAndHeads` (sim) | [k8](bugs/k8-relisted-log.md) |
| K9 | A node that could not take a directory went deaf, in silence | fixed | `TestAnAuditorThatCannotTakeADirectoryStillHearsForksAndSaysSo` (sim) | [k9](bugs/k9-deaf-without-directory.md) |
| K10 | A relay in a crash loop, or otherwise doing no work, kept its lease | fixed | `TestARelayThatLivesButDoesNoWorkLosesItsLease` (custody) | [k10](bugs/k10-lease-without-work.md) |
| K11 | A wiped relay on a slow link said ready, and never got its heads back | fixed | `TestAWipedOwnerOnASlowLinkIsReadyOnlyWithAllItsHeads` (custody) | [k11](bugs/k11-slow-link.md) |
| K12 | Heads of a removed key were passed on, filled the pool and hid a good copy | fixed | `TestAHeadOfARemovedKeyIsNotPassedOnAndHidesNoOtherCopy` (mix), `TestACopyUnderARemovedKeyReplacesNoneUnderAListedKey` (custody) | [k12](bugs/k12-removed-key.md) |
| K13 | A flood left a fork with `retry`, and kept nowhere | fixed | `TestNoFloodKeepsOutAHeadThatConflictsWithTheMirror` (sim) | [k13](bugs/k13-full-pool.md) |
| K14 | A rolling upgrade lost every fork | fixed | `TestANewAuditorAmongReleasedOnesGivesNoAllClear` (e2e) | [k14](bugs/k14-rolling-upgrade.md) |
| K15 | After its receipt, an unresolved or conflicting head was on no relay | fixed | `TestAHeldHeadOutlivesAllAuditorsAndTwoRelays`, `TestALogThatOverflowsTheSafesLosesNoHeadAndShutsOutNoOtherLog` (sim) | [k15](bugs/k15-held-heads.md) |
| K16 | Two groups of auditors witnessed two histories, and no fork was reported | fixed | `TestTwoWitnessedHistoriesAreAForkThoughTheyShareNoSize` (witness) | [k16](bugs/k16-two-witnessed-histories.md) |
| K17 | A witness dropped a fork that it answered with 409 or 422 | fixed | `TestARefusedCallStillShowsItsFork` (witness) | [k17](bugs/k17-refused-calls.md) |
| K18 | Provable forks stayed unresolved, as after a lost tile or a rollback | fixed | `TestALogThatGoesBackOnAnotherBranchIsProvenToHaveForked`, `TestAForkIsProvenThroughAnotherPairWhenTheLinkToTheTipIsRefused`, `TestEveryShapeOfForkIsProvenOnEveryAPI` (sim) | [k18](bugs/k18-unresolved-forks.md) |
| K19 | Signed heads that other verifiers take were refused | fixed | `TestWhatOtherParsersTakeBecomesEvidence`, `TestACTHeadNeedsNoTrueLogID` (head), `TestALogIDOfZerosNamesNoLog` (intake) | [k19](bugs/k19-spellings.md) |
| K20 | A CT hand-in earned itself a 429 before its fork was read | fixed | `TestHeadsOfAnUnlistedLogDoNotHideTheLast` (intake) | [k20](bugs/k20-ct-neighbours.md) |
| K22 | The cron client offered a fork to nobody when anything else failed | fixed | `TestPollinateOffersItsHeadsWhateverElseFails` (cli), `TestHeadsAreOfferedWhenNothingCanBeWritten` (client), `TestLyingRelayCannotTakeTheEvidenceFromJavaScript` (clients) | [k22](bugs/k22-client-offers-regardless.md) |
| K23 | The client erased or misplaced a held head | fixed | `TestNoBitErrorErasesAHead`, `TestTheStateFileStaysWhereItWasOpened` (client) | [k23](bugs/k23-client-state.md) |
| K24 | An auditor on an empty disk took a client's head, or a lie, for its branch | fixed | `TestAnAuditorOnAnEmptyDiskTakesNoClientsHeadForItsBranch`, `TestALieAtTheFirstPollAfterALostDiskIsTheFork`, `TestALieAtTheFirstPollAfterARestoreIsTheFork` (sim) | [k24](bugs/k24-branch-after-a-lost-disk.md) |
| K26 | A list could add a key to a known log | fixed | `TestAStrangersListCannotAddAKey` (cli), `TestAListChangesAKnownLogOnlyWhenAsked` (loglist) | [k26](bugs/k26-list-adds-key.md) |
| K27 | Nodes said ready on a stale peer, or when removed or cut off | fixed | `TestANodeThatIsCutOffFromAllIsNotReady` (sim) | [k27](bugs/k27-false-ready.md) |
| K29 | An honest log was reported as withholding | fixed | `TestTilesThatComeBackInTimeAreNotWithheld`, `TestARetiredOrPrunedLogIsNotReported` (sim), `TestAPartialTilesAddressMayGiveTheFullTile` (source) | [k29](bugs/k29-honest-log-reported-as-withholding.md) |
| K32 | A restarted witness said that it had never cosigned | fixed | `TestARestartedWitnessNeverSaysThatItHasCosignedNothing` (witness) | [k32](bugs/k32-never-cosigned.md) |
| K33 | `verify` passed false evidence, and failed true evidence | fixed | `TestVerifyReadsOnlyTheDocumentedNames`, `TestVerifyReadsWhatJudgePrinted`, `TestVerifyReadsEveryFileThatCarriesEvidence` (cli) | [k33](bugs/k33-verify-fields.md) |
| K34 | A head signed with two listed keys kept one signature | fixed | `TestAHeadVerifiesUnderEachListedKeyThatSignedIt`, `TestASecondKeyMakesNoHeadTooLong` (head), `TestAHeadNamedByAnUnknownKeyIsNoForgery` (entry) | [k34](bugs/k34-two-keys.md) |
| K35 | No alert for a fork under a log's new key or within an episode; undelivered alerts were given up | fixed | `TestAForkUnderALogsNewKeyRaisesAnAlert`, `TestAStormOfForksIsOneAlertAnHourAndLeavesNoForkUntold` (alert) | [k35](bugs/k35-fork-alerts.md) |
| K36 | Nodes looked healthy with too little traffic, a fork or dead relays | fixed | `TestThePageGivesNoAllClearThatItCannotKnow` (statuspage), `TestStatusPage` (browser) | [k36](bugs/k36-false-health.md) |
| K37 | A lone head left on crowds that had ended before it came | fixed | `TestLateNewsFreesOnlyWhatCameBeforeTheRound` (mix) | [k37](bugs/k37-stale-crowd.md) |
| K39 | A relay published a head itself, and its timing and refunds showed pending heads | fixed (the store's cache as a timing channel is unmeasured) | `TestAProbeLearnsNothingFromAnswersOrTickets` (relay), `TestEveryRelayIsTheExitEquallyOften` (mix) | [k39](bugs/k39-signs-of-a-head.md) |
| K40 | The nginx example logged failed hand-ins and spooled large ones | fixed | `TestOddHandInsLeaveNoTraceOnTheSitesDisk` (nginx) | [k40](bugs/k40-nginx-traces.md) |
| K41 | A head of size 2^62 made every auditor spin | fixed | `TestHeadsOfTheLargestSizesStopNoAuditor` (sim) | [k41](bugs/k41-size-2-62.md) |
| K42 | Floods filled a node's memory, or shut hand-ins out | fixed | `TestFloodsNeitherFillARelayNorKeepClientsOut`, `TestFloodsOfTheLargestEvidenceFillNeitherRole` (floods), `TestFloodsStayWithinTheBoundAndEvictNobodyElse` (daemon) | [k42](bugs/k42-floods.md) |
| K43 | Idle connections used up a node's open files | fixed | `TestIdleConnectionsLeaveANodeItsOpenFiles` (floods), `TestUnfinishedHandshakesAreBoundedAndShutNoPeerOut` (peer) | [k43](bugs/k43-open-files.md) |
| K43 (peer port) | Unfinished handshakes had no bound | fixed | `TestUnfinishedHandshakesAreBoundedAndShutNoPeerOut` (peer) | [k43](bugs/k43-peer-handshakes.md) |
| K44 | The mix's pool and a relay's disk grew without bound | fixed; with under three auditors, the few relays that make up the copies must grow with the logs | `TestAFloodOfWitnessCallsNeverReachesARelaysDisk`, `TestARelayOfANetworkWithTwoAuditorsFoldsItsHeads` (sim) | [k44](bugs/k44-relay-growth.md) |
| K45 | An 8 KB answer made the client take over 700 MiB | fixed | `TestAnAnswerOfTinyValuesTakesLittleMemory` (client), `TestLyingRelayCannotTakeTheEvidenceFromJavaScript` (clients) | [k45](bugs/k45-answer-memory.md) |
| K46 | With hung keepers, witness calls waited 20 s for their 503 | fixed | `TestHungHoldersCostEachCallTwoSeconds` (witness) | [k46](bugs/k46-hung-keepers.md) |
| K47 | Cosigning or pollen stopped in silence | fixed | `TestCosigningResumesWhenALongPollIsCorrected`, `TestTheCosignaturesOfThousandsOfLogsComeInPages` (witness), `TestThePollenOfAnIdleCTLogIsRenewed`, `TestPollenComesBackWhenALogSignsItsStandingTreeWithANewKey` (sim) | [k47](bugs/k47-silent-stops.md) |
| K47 (keeper's serial) | Cosigning stopped in silence after a new keeper began at serial 1 | fixed | `TestANewKeeperMustNumberOn` (daemon) | [k47](bugs/k47-keeper-serial.md) |
| K48 (failed sync) | A failed sync ended in a fatal error of the runtime | fixed | `TestASyncThatFailsAsTheLogChangesEndsTheProcessInOrder` (kv) | [k48](bugs/k48-failed-sync.md) |
| K49 | A renewed certificate was not taken after `chown` | fixed | `TestAFileIsTakenOnceItCanBeRead` (daemon) | [k49](bugs/k49-certificate-after-chown.md) |
| K50 | SIGTERM cut requests off; SIGHUP ended a node | fixed | `TestASlowRequestOutlastsSIGHUPAndSIGTERM` (e2e) | [k50](bugs/k50-signals.md) |
| K51 | `poll_failing` stuck after a url was removed, and failures never slowed the polls | fixed | `TestALogWhoseURLIsRemovedHasNoFailingPoll` (sim), `TestLastingFailuresSlowThePolls` (mirror) | [k51](bugs/k51-failing-polls.md) |
| K52 | `logs import` failed as a whole on one entry | fixed | `TestACTKeyOfAnotherLogIsLeftOutInAnySpelling`, `TestEmptyListsAreLists` (loglist) | [k52](bugs/k52-import-fails-whole.md) |
| K53 | The witness gave 422 to a stranger's bad size 0 | fixed | `TestABadEmptyTreeOfAStrangerIsNotJudged` (witness) | [k53](bugs/k53-witness-status.md) |
| K53 (operator's tools) | `keygen` refused a folder that lost its key; a relay ignored its alert settings; a keeper change froze `quorum` | fixed | `TestKeygenReplacesOnlyWhatAFolderHasLost` (cli), `TestARelayUsesTheSinksThatAlertTestTries` (daemon), `TestAChangeOfKeeperKeepsOnlyAChosenQuorum` (directory) | [k53](bugs/k53-operator-tools.md) |
| K55 | The docs of the release contradicted each other in 16 places | fixed | by reading | [k55](bugs/k55-contradictions.md) |
| K56 | Uploads held open took a hand-in's room | fixed | `TestUploadsHeldOpenLeaveRoomForAHandIn`, `TestWaitingTicketsAndLongHeadsLeaveRoomForAHandIn` (intake) | [k56](bugs/k56-room-for-hand-ins.md) |
| K57 | A small shortage starved the busiest relay, and failed CI | back with the new road, as K89 | `TestACrowdedRoadStarvesNoRelay` (mix) | [k57](bugs/k57-starved-relay.md) |
| K59 | No independent check had malicious relays, overload and faults together | fixed: three runs of 20 relays with one liar, load spikes and 170 faults passed, before most of these fixes | the rig | none |
| K60 | A figure against etcd came from one better run | fixed: [performance](../docs/performance.md) gives all three runs | none | none |
| K61 | The checker excused some broken promises | fixed; the journal lists the narrow cases that it cannot judge | `TestNoLogsHeadsAreOutsideTheFirstPromise`, `TestNoFaultExcusesTheEndOfAReport`, `TestRecovery` (check) | [k61](bugs/k61-excuses.md) |
| K62 | Seeds that failed were left out, and two tests eased | fixed | `TestLiarsBuryNothingInManyPlots` (sim), `two-cores/changes-and-tags` | [k62](bugs/k62-seeds.md) |
| N1, P4, P7 | A look-up denied a head that silent homes or the other side of a partition had | fixed | `TestNoSideOfAPartitionDeniesAHeadOfTheOther` (home) | [n1](bugs/n1-denied-across-a-partition.md) |
| N2, C4, P2 | Replacing auditors, each once the last was ready, lost old heads | fixed | `TestWipingAuditorsInTurnLosesNoOldHeadAndDelaysNoLaterFork` (sim) | [n2](bugs/n2-ready-before-copies.md) |
| N3 | A restarted auditor under load took over a minute to be ready | fixed; each copy still costs 6 µs | `TestARestartCostsNoLookUpForEachCopy`, `TestAHolderThatTakesItsCopiesSlowlyDelaysNoOther` (home) | [n3](bugs/n3-slow-to-be-ready.md) |
| C1 | One failed link between two auditors stranded the forks of quiet relays | fixed | `TestAFailedLinkBetweenAuditorsStrandsNoQuietRelay` (mix) | [c1](bugs/c1-split-count.md) |
| C2 | One auditor that could not reach a log kept forks unproven, and got the log reported | fixed | `TestAHomeThatCannotReachTheLogHidesNoForkAndGetsNoLogBlamed` (sim) | [c2](bugs/c2-blind-home.md) |
| C3, P3 | `sign` let three auditors go at once, which lost heads | fixed | `TestAStepRemovesAtMostTwoAuditors` (directory) | [c3](bugs/c3-removing-auditors.md) |
| C5 | A fork that auditors only held was lost with their disks (K15 on real processes) | fixed | `TestAHeldHeadOutlivesAllAuditorsAndTwoRelays` (sim) | [k15](bugs/k15-held-heads.md) |
| C6 | Replays of one public fork shut every other head out of a relay | fixed | `TestAFloodOfUrgentHeadsKeepsNoCrowdOut` (fair) | [c6](bugs/c6-fork-replays.md) |
| C8 | A kill during a witness call froze the branch of a log without a url | fixed | `TestACrashBeforeThePledgeDoesNotFreezeTheBranch` (witness) | [c8](bugs/c8-frozen-branch.md) |
| C9 | A quiet relay whose two auditors were cut off from the others never released | fixed | `TestARelayWhoseAuditorsAreBothCutOffFromTheOthersTakesAStandIn` (feed) | [c9](bugs/c9-auditor-pair.md) |
| D1 | A backup or lost disk just after a witness call froze the branch of a log without a url | fixed | `TestABackupFromBeforeTheLastWitnessCallDoesNotFreezeTheBranch`, `TestADiskThatIsLostAfterAWitnessCallDoesNotFreezeTheOtherAuditors` (sim) | [d1](bugs/d1-branch-behind-its-pledge.md) |
| D2 | After a log's key was replaced, an auditor on an empty disk took a fork for its branch | fixed | `TestAnEmptyDiskTakesNoForkForItsBranchAfterALogsKeyIsReplaced` (sim) | [d2](bugs/d2-branch-after-a-new-key.md) |
| D3 | An auditor that joined left honest heads of a retired log unresolved | fixed | `TestAnAuditorThatJoinsHasTheVerdictsOnARetiredLog` (sim) | [d3](bugs/d3-joiner-and-a-retired-log.md) |
| E1 | New disks lost the hashes of round sizes, and of a log's last tile | fixed | `TestWipingAuditorsInTurnLosesNoRootAtARoundSizeOrInTheLastTile` (sim) | [e1](bugs/e1-round-sizes.md) |
| E2 | With one or two auditors, `sign` let all three copies of old heads go | fixed | `TestBelowThreeAuditorsAStepRemovesAtMostTwoNodes` (directory) | [e2](bugs/e2-removing-both-roles.md) |
| E4 | An auditor whose own network was down reported an honest log as withholding | fixed | `TestAnAuditorWhoseOwnNetworkIsDownBlamesNoLog` (sim) | [e4](bugs/e4-own-outage.md) |
| T4 | One edition that added many relays and replaced the only auditor lost every old head | fixed: `sign` refuses that edition | `TestBelowThreeAuditorsAStepDoesNotBothAddManyRelaysAndRemoveAnAuditor` (directory) | [t4](bugs/t4-grow-and-swap.md) |
| T5 | Heads that a sole auditor recovered from relays got no copies, and new disks in turn lost them | fixed | `TestAHeadThatASoleAuditorRecoversFromRelaysOutlivesNewDisksInTurn`, `TestAHeadThatAnEarlierReleaseRecoveredOutlivesNewDisksInTurn` (sim) | [t5](bugs/t5-recovered-heads-had-no-copies.md) |
| V1 | Replacing three relays by the guide lost acknowledged forks | fixed, by undoing the trustees | `TestThreeRelaysAreReplacedAsSoonAsTheyAreReadyWithNoAuditorsHelp` (custody) | [v1](bugs/v1-trustee-ready.md) |
| V2 | Trustees kept a wiped owner's fork from its heir | fixed, by undoing the trustees | `TestTheLastCopyAmongThreeRelaysIsOpenedThoughAuditorsReachItsWipedOwner` (custody) | [v2](bugs/v2-trustee-wiped-owner.md) |
| V5 | One slow custodian ended the leases of healthy relays | fixed | `TestACustodianThatTakesNoParcelEndsNoOtherRelaysLease` (custody) | [v5](bugs/v5-slow-custodian.md) |
| V6 | The last of three relays could not open its copies once the auditor was replaced | fixed, by undoing the trustees | `TestThreeRelaysAreReplacedAsSoonAsTheyAreReadyWithNoAuditorsHelp` (custody) | [v6](bugs/v6-trustee-replaced.md) |
| L1 | The JavaScript client took a spelling that relays refuse | fixed | `TestJavaScriptVerifiesAsGoDoes` (clients), `TestVerifyReadsEveryFileThatCarriesEvidence` (cli) | [l1](bugs/l1-js-spelling.md) |
| L2 | A second report with the same first head was dropped | fixed | `TestTwoReportsThatBeginWithOneHeadAreBothKept` (sim) | [l2](bugs/l2-evidence-dropped.md) |
| L3 | Evidence under a former key hid new forks from clients | fixed | `TestTheBriefListHasAForkUnderTheLogsPresentKey` (ledger) | [l3](bugs/l3-stale-brief.md) |
| L4 | A log with long heads blinded its victim and filled a relay's memory | fixed | `TestEvidenceInAnAnswerIsBounded` (relay) | [l4](bugs/l4-long-answers.md) |
| L5 | Pollen froze when witness calls ran ahead of the log's checkpoint | fixed | `TestPollenFollowsACheckpointThatLagsBehindTheWitnessCalls` (sim) | [l5](bugs/l5-pollen-behind-witness-calls.md) |
| L6 | `check` failed a healthy relay of a network with over 256 logs | fixed | `TestTheHandInFitsHoweverManyLogsThereAre` (checkup) | [l6](bugs/l6-check-many-logs.md) |
| L7 | An auditor on an empty disk took a known fork of a retired log for its branch | fixed | `TestAnAuditorOnAnEmptyDiskKeepsTheBranchOfARetiredLog` (sim) | [l7](bugs/l7-retired-log-branch.md) |
| L8 | Heads of an unlisted log kept a client's fork from every relay | fixed | `TestHeadsOfAnUnlistedLogDoNotUseUpTheRelaysPatience` (client) | [l8](bugs/l8-unlisted-heads.md) |
| L9 | The JavaScript client did not notice two of its own heads conflicting | fixed | `TestLyingRelayCannotTakeTheEvidenceFromJavaScript` (clients) | [l9](bugs/l9-js-own-heads.md) |
| M2 | A waiting cron client locked its next run out, so a forked head was not kept | fixed | `TestPollinateKeepsItsHeadWhileAnEarlierRunWaits` (cli), `TestAWaitingRoundAndTheNextRunBothKeepTheirResults` (client) | [m2](bugs/m2-long-lock.md) |
| M3 | The nginx example hid the site's own requests from its log | fixed | `TestTheSitesOwnRequestsAreLogged` (nginx) | [m3](bugs/m3-nginx-site-log.md) |
| M4 | Following a step of the clock raised a false `quiet` alert | fixed, by undoing that part of K54 | `TestAClockThatIsCorrectedAfterTheStartIsFollowed` (clock) | [m4](bugs/m4-following-the-clock.md) |
| F1 | A lying relay froze the JavaScript client | fixed | `TestARunOfSpacesDoesNotFreezeJavaScript` (clients) | [f1](bugs/f1-js-frozen-by-spaces.md) |
| F2 | Extra JSON members took a forked CT head's place | fixed | `TestNoMemberOfACTHeadTakesTheHeadsPlace` (cli) | [f2](bugs/f2-decoys-in-a-ct-head.md) |
| F3 | The JavaScript client kept a proven head after a change of keys | fixed | `TestJavaScriptLetsAProvenHeadGoAndAccusesOnlyHeldOnes` (clients) | [f3](bugs/f3-js-keeps-a-proven-head.md) |
| F4 | The JavaScript client accused a proven head after overlapping rounds | fixed | `TestJavaScriptLetsAProvenHeadGoAndAccusesOnlyHeldOnes` (clients) | [f4](bugs/f4-js-accuses-a-proven-head.md) |
| F5 | A state file that was moved during the wait hid a conflict | fixed | `TestARoundWhoseFileIsMovedOrRestoredKeepsItsHeadAndReportsItsFork` (client) | [f5](bugs/f5-state-replaced.md) |
| F6 | Behind the nginx example, four slow readers shut every client out | fixed | `TestSlowReadersKeepNoPlaceAtTheRelay` (nginx) | [f6](bugs/f6-nginx-slow-readers.md) |
| F7 | Held uploads kept a full client's fork from the relay | fixed: its heads are mixed, though it gets 503 while the flood lasts | `TestAHandInThatFindsNoMemoryIsStillMixed` (intake) | [f7](bugs/f7-no-memory-no-mix.md) |
| F9 | `verify --key` failed a true page that had a fork of a log with a space in its origin | fixed | `TestABareKeyPassesOverALogThatItCannotName` (cli) | [f9](bugs/f9-verify-with-a-bare-key.md) |
| F11 | A relay's padding of the directory filled the JavaScript client's storage | fixed | `TestJavaScriptKeepsNothingUnsignedOfADirectoryOrARekorHead` (clients) | [f11](bugs/f11-padded-directory.md) |
| F12 | A relay refused a pushed directory of over 1 MiB | fixed | `TestTheLargestDirectoryReachesItsHandler` (intake) | [f12](bugs/f12-large-directory-push.md) |
| F14 | A Rekor log hid a fork behind another name in its signature line | fixed in our clients and commands; a relay takes only the respelled line | `TestAHeldRekorHeadMayHaveAnyKeyName` (head) | [f14](bugs/f14-renamed-signature-line.md) |
| S1 | An ill-typed extra member let a decoy take a CT head's place | fixed | `TestNothingUnsignedKeepsAHeadOfAFileFromBeingRead` (cli) | [s1](bugs/s1-unsigned-members.md) |
| S3 | A junk line under another name hid an ECDSA log's fork | fixed | `TestNothingAroundASignatureHidesAHeldHead` (head) | [s3](bugs/s3-junk-line-first.md) |
| S4 | With a failing storage, the JavaScript client dropped a head if it also needed a directory | fixed | `TestJavaScriptHoldsAHeadThoughItCannotStoreTheDirectory` (clients) | [s4](bugs/s4-storage-and-directory.md) |
| S5 | Released Go clients were no longer told that their own head conflicts | fixed | `TestATicketSaysThatEitherOfTwoRivalsMayBeThePublicOne` (relay) | [s5](bugs/s5-held-evidence.md) |
| S6 | Nodes with no auditor in common never settled two editions under one serial | fixed | `TestRelaysSettleTwoEditionsWithoutAnAuditor` (editions) | [s6](bugs/s6-editions-never-meet.md) |
| S7 | Half of an even list of relays was never asked for all cosignatures | fixed | `TestEachOfTwoRelaysIsAskedForAllCosignatures` (client) | [s7](bugs/s7-full-pollen-turns.md) |
| S9 | A cleared storage hid a `ForkError` | fixed | `TestLyingRelayCannotTakeTheEvidenceFromJavaScript` (clients) | [s9](bugs/s9-cleared-storage.md) |
| S10 | With the keys of two CT logs, `verify` passed their honest heads as a fork | fixed | `TestTheKeysOfTwoCTLogsProveNoForkBetweenThem` (cli) | [s10](bugs/s10-two-ct-keys.md) |
| P1 | After an upgrade with one or two auditors, their lost disks lost what the release had acknowledged | fixed | `TestWhatTheReleaseAcknowledgedOutlivesTheOnlyAuditorsDisk` (e2e) | [p1](bugs/p1-upgrade-few-auditors.md) |
| P8 | With one of four relays dead and one new, auditors were never ready | fixed | `TestHalfOfTheRelaysDisksAreEnoughAndWithFewerTheAuditorNamesTheSilent` (feed) | [p8](bugs/p8-never-ready.md) |
| P9 | The steps for a lost keeper key failed after an earlier hand-over | fixed | `TestReadersFollowHandOversAndDropTheOldKey` (directory) | [p9](bugs/p9-lost-keeper-key.md) |
| Q1, E3 | A node whose standard error was not read hung, and looked healthy | fixed | `TestANodeWorksAndStopsThoughNobodyReadsItsLog` (daemon), `TestANodeOutlivesTheReaderOfItsLog` (treepollen) | [q1](bugs/q1-blocked-log.md) |
| Q2 | An auditor that joined took a client's fork for its branch | fixed | `TestAJoinerTakesNoForkForItsBranchBeforeAnOlderAuditorHasAnswered` (sim) | [q2](bugs/q2-joiner-takes-a-fork.md) |
| Q3 | With one auditor, new disks in turn lost folded heads | fixed | `TestWithOneAuditorNewDisksInTurnLoseNoHeadPastTheWindow` (sim) | [q3](bugs/q3-one-auditor-folds.md) |
| Q4 | Removing a relay raised false alerts, which silenced true ones | fixed | `TestARelayCallsMendingAProblemOnlyIfItLasts` (sim), `TestOneProblemSilencesNoOther` (alert) | [q4](bugs/q4-false-problem.md) |
| Q5 | A new keeper's first `sign` skipped the check on removals | fixed, also after a lost key, unless the edition has no places or a key is typed over | `TestANewKeepersFirstEditionIsCheckedLikeAnyOther`, `TestTheFirstEditionAfterALostKeyIsCheckedLikeAnyOther` (nodedir) | [q5](bugs/q5-first-edition-unchecked.md) |
| Q6 | An edition that replaced all auditors stayed at one relay | fixed | `TestAnEditionThatReplacesTheOnlyAuditorReachesEveryRelay` (sim) | [q6](bugs/q6-edition-stuck.md) |
| Q7 | Auditors of a busy network raised `quiet` | fixed | `TestAuditorsAreQuietOnlyWithoutCrowds` (sim) | [q7](bugs/q7-false-quiet.md) |
| Q9, E5 | With under three auditors, a relay that took over the copies said ready without them | fixed | `TestARelayThatBecomesASpareIsRestoredOnlyWithItsCopies` (home) | [q9](bugs/q9-new-spares.md) |
| Q10 | New disks in turn erased an auditor's pledge | fixed | `TestAPledgeOutlivesNewDisksInTurn` (witness) | [q10](bugs/q10-disks-in-turn-erase-a-pledge.md) |
| Q11, E6 | After going below three auditors, one lost disk lost the forks of folded heads | fixed: `sign` refuses that edition | `TestAStepDoesNotGoBelowThreeAuditors` (directory) | [q11](bugs/q11-down-to-one-auditor.md) |
| Q12 | After the window was raised, backups never got the hashes of folded heads | fixed | `TestAnAuditorIsReadyOnlyWithTheHashesOfHeadsThatWereFoldedWithoutIt` (sim) | [q12](bugs/q12-longer-window.md) |
| R1 | A log that stalled pressed the brake, and so placed its tags | fixed | `TestALogThatBeginsToStallHoldsNoHeadBackAtABusyRelay` (runner) | [r1](bugs/r1-stall-presses-the-brake.md) |
| R2 | A fork beyond a frozen view was held, but never proven | fixed | `TestLiarsBuryNothingInManyPlots`, seed 154 (sim) | [r2](bugs/r2-fork-beyond-a-frozen-view.md) |
| R3 | A head was conflicting, but no evidence named it | fixed | `TestLiarsBuryNothingInManyPlots`, seed 125 (sim) | [r3](bugs/r3-conflicting-without-evidence.md) |
| G1 | A ticket gave the honest head of a forked log without a url the same verdict as the forked one | fixed: both are `conflicting` with the reason `unresolved` | `TestATicketSaysThatEitherOfTwoRivalsMayBeThePublicOne` (relay) | [g1](bugs/g1-honest-head-called-conflicting.md) |
| G2 | In the JavaScript client, a storage error hid a `ForkError` | fixed | `TestLyingRelayCannotTakeTheEvidenceFromJavaScript` (clients) | [g2](bugs/g2-js-storage-hides-fork.md) |
| G3 | `up` killed nodes that were still finishing requests | fixed | `TestUpLetsItsNodesFinishTheirRequests` (treepollen) | [g3](bugs/g3-up-cuts-requests.md) |
| G4 | A store of a later format was written to before it was refused | fixed | `TestAnotherFormatIsRefusedAndLeftAlone` (kv) | [g4](bugs/g4-later-format-written.md) |
| G5 | Killed nodes and keepers left drafts of the directory | fixed | `TestDraftsOfAKilledNodeOrKeeperAreRemoved` (daemon) | [g5](bugs/g5-directory-drafts.md) |
| G6 | A directory with a field of a later release was refused by a node that went on saying ready | fixed | `TestASignedDirectoryMayHaveFieldsOfALaterRelease` (directory), `TestANodeThatCannotReadTheKeepersNewEditionSaysSo` (sim) | [g6](bugs/g6-fields-of-a-later-release.md) |
| H1 | An auditor on an empty disk said ready though its heads' homes were silent | fixed | `TestAnEmptyDiskWaitsForItsHomesUntilTheyLeaveTheDirectory` (home), `TestThreeNewNeighboursAreReadyOnlyWithTheirCopiesOrNameTheCause` (sim) | [h1](bugs/h1-ready-without-homes.md) |
| H2 | Auditors that were all restored from backups said "no forks" | fixed | `TestAuditorsThatAreAllRestoredFromBackupsGiveNoAllClear` (sim) | [h2](bugs/h2-all-from-backups.md) |
| H3 | A home that ran, but was away for a window, lacked the hashes of folded heads | fixed | `TestAHomeThatRanButWasAwayForAWindowGetsTheHashesOfFoldedHeads` (sim) | [h3](bugs/h3-away-for-a-window.md) |
| H4 | A relay's feed lacked the heads of a fork | fixed | `TestEveryFeedListsBothHeadsOfAFork` (sim) | [h4](bugs/h4-feed-without-forks.md) |
| H5 | A settled head that stayed unresolved left the relays after the window | fixed | `TestASettledHeadThatStaysUnresolvedStaysOnThreeRelays` (sim) | [h5](bugs/h5-settled-and-unresolved.md) |
| H6 | Heads of one size that came at once hid an earlier rival | fixed | `TestManyTwinsThatComeAtOnceHideNoEarlierRival` (judge) | [h6](bugs/h6-rival-behind-twins.md) |
| U1 | The deposits of a dead but listed relay were not copied again | fixed | `TestTheDepositsOfADeadRelayAreCopiedAgain` (sim) | [u1](bugs/u1-dead-safe.md) |
| U4 | Padding saved the sender of a misnamed entry from its ban | fixed, as far as a node can tell | `TestPaddingMakesNoMisnamedEntryInnocent` (entry) | [u4](bugs/u4-padded-forgery.md) |
| W1 | A restored auditor followed another past its own pledge, onto a fork | fixed | `TestARestoredAuditorFollowsNoOtherPastItsPledgeOntoAFork` (sim) | [w1](bugs/w1-past-the-pledge.md) |
| first-seen | A wiped auditor dated a fork before it had come | fixed | `TestFirstSeenOutlivesALostDisk` (sim) | [first-seen](first-seen-too-early.md) |
| rivals-twice | Two rivals of one size were sometimes listed as two forks | fixed | `TestRivalsOfOneSizeAreOnePieceInEitherOrder` (ledger) | [rivals-twice](rivals-twice.md) |
| unlucky-walks | A test of the way up failed by chance | fixed | `TestUpstreamLeadsToAnAuditorDespiteALiar` (feed) | [unlucky-walks](unlucky-walks.md) |
| A1 | A new disk with an old directory file said ready without its deposits | fixed | `TestANewDiskWithAnOldDirectoryIsReadyOnlyWithItsDeposits` (sim) | [a1](bugs/a1-safe-under-old-directory.md) |
| A2 | Removing relays left deposits on no relay, while all said ready | fixed | `TestRelaysAreReadyOnlyOnceTheDepositsOfRemovedOnesHaveMoved` (sim) | [a2](bugs/a2-deposits-of-removed-relays.md) |
| B1 | Forks of a retired log were not proven, though it still served its hashes | fixed | `TestARetiredLogThatStillAnswersHasItsHeadsJudged` (sim) | [b1](bugs/b1-retired-log-never-asked.md) |
| B2 | After a log's change of key, the documented clients refused every head | fixed | `TestJavaScriptReplacesAStaleOrDamagedDirectory` (clients) | [b2](bugs/b2-new-key-refused.md) |
| B3 | `verify` with the keys of two logs blamed an honest log | fixed | `TestTheKeyOfAnotherLogBlamesNobody` (cli) | [b3](bugs/b3-keys-of-two-logs.md) |
| B4 | Unsigned bytes hid a forked head from `pollinate` and `judge` | fixed | `TestNothingInAnAnswerHidesAForkedHead` (cli) | [b4](bugs/b4-fetched-answers.md) |
| B5 | A damaged stored directory stopped the JavaScript client for good | fixed | `TestJavaScriptReplacesAStaleOrDamagedDirectory` (clients) | [b5](bugs/b5-js-damaged-directory.md) |
| B6 | `submit` sent the names of looked-up Go modules | fixed | `TestNoLookUpOfAnInputIsSent` (cli) | [b6](bugs/b6-look-ups-sent.md) |
| I1 | A directory without an auditor crashed every relay | fixed | `TestRelaysKeepAForkThroughAnEditionWithoutAuditors` (sim) | [i1](bugs/i1-no-auditor.md) |
| S11 | A first `sign` took a source without its hand-over | fixed | `TestTheFirstSignAfterAHandOverNeedsTheHandOverLine` (cli) | [s11](bugs/s11-sign-without-hand-over.md) |
| X1 | The proof in a refused witness call was forgotten, so a provable fork was missed | fixed | `TestTwoBranchesThatBeganApartAreAForkOnceTheirHashesShowIt` (sim) | [x1](bugs/x1-refused-proofs.md) |
| X2 | After all auditors were replaced, a client's fork became the branch of a log without a url | fixed | `TestAuditorsThatReplaceAllOthersTakeNoForkForTheirBranch` (sim) | [x2](bugs/x2-all-auditors-replaced.md) |
| Y1, I4 | Past nine auditors, a new home said ready without the hashes of folded heads | fixed | `TestAuditorsOfAGrownDirectoryAreReadyOnlyWithTheirOldHeads` (sim) | [y1](bugs/y1-far-homes.md) |
| Z2 | A head that got `retry` could be probed for from its client's address | fixed | `TestAHandInThatGotRetryLeavesNoTraceAtItsAddress` (relay) | [z2](bugs/z2-retry-left-a-trace.md) |
| A3 | Parked heads made every heir crowded, so a dead relay's forks missed ten minutes | fixed | `TestCrowdedHeirsMixAnEstateThatTheyCannotKeep` (custody) | [a3](bugs/a3-crowded-heirs.md) |
| A4 | With many deposits, a plain restart kept a relay unready for over a minute | fixed | `TestARelayWithManyRecordsSoonHasThoseThatItLacked` (home) | [a4](bugs/a4-slow-restart.md) |
| D6 | A fork joined after a checkpoint without its last newline was dropped | fixed | `TestJSONAfterACheckpointWithoutItsLastNewlineIsRead` (cli) | [d6](bugs/d6-json-glued-to-a-signature.md) |
| stall-at-the-limit | A restart could briefly end a report of withholding | fixed | `TestAStalledMirrorIsReportedAlsoAfterARestart` (sim) | [stall-at-the-limit](stall-at-the-limit.md) |
| G7 | New disks in turn at its keepers erased the pledge of an auditor that was down, which then cosigned a second branch. | fixed | `TestAPledgeOutlivesNewDisksInTurnWhileItsAuditorIsDown` (witness) | [G7](bugs/g7-pledge-while-its-auditor-is-down.md) |
| G8 | After a log's key was removed, an auditor on an old or empty disk followed another past its pledge, onto a fork. | fixed | `TestAPledgeUnderARemovedKeyDecidesWhichAuditorIsFollowed` (sim) | [G8](bugs/g8-pledge-under-a-removed-key.md) |
| I2 | A dead sole auditor's successor never asked the relays that had its copies | fixed | `TestADeadAuditorsSuccessorsGetTheCopiesOfRelaysThatOthersHaveDisplaced` (sim) | [i2](bugs/i2-displaced-spares.md) |
| I3 | While the sole auditor was down, relays on new disks said ready without their copies | fixed | `TestARelayOnANewDiskIsNotReadyWithoutItsCopiesWhileTheSoleAuditorIsDown`, `TestARelayThatTakesOverCopiesIsNotReadyWhileTheSoleAuditorIsDown` (sim) | [i3](bugs/i3-spares-ready-without-copies.md) |
| I5, I7 | A sole auditor said ready before its settled heads had copies | fixed | `TestASoleAuditorIsReadyOnlyOnceTheHeadsThatItRecoveredHaveCopies` (sim) | [i5](bugs/i5-ready-before-settled-copies.md) |
| J1 | A pruned tile got an honest log reported as withholding | fixed | `TestAPauseGetsNoPrunedLogReported`, `TestMinIndexEndsAReportOfPrunedTiles` (sim) | [j1](bugs/j1-pruned-tile-reported.md) |
| J2 | An auditor that could not reach a log never got proofs that the others had, and reported it | fixed | `TestAHomeThatCannotReachTheLogGetsProofsThatOthersHadAlready` (sim) | [j2](bugs/j2-blind-lead.md) |
| J3 | Two stale answers to a wiped auditor got an honest log reported as tagging | fixed | `TestAnswersBelowTheTipThatAStartFoundDateNothing` (mirror) | [j3](bugs/j3-two-stale-answers.md) |
| J4 | Short outages added up to a report of withholding | fixed | `TestShortOutagesDoNotAddUpForAHeadAheadOfTheCheckpoint` (sim) | [j4](bugs/j4-outages-add-up.md) |
| O2 | the hashes of folded heads in a gap of a tiled log were not copied to their new homes | fixed | `TestCrumbsInAGapAreRefilled` (mirror) | [O2](bugs/o2-hashes-in-a-gap.md) |
| W2 | An auditor that was away followed a refused proof onto a fork, and cosigned it (from the fix for X1) | fixed | `TestAProofThatOneAuditorRefusedMovesNoOthersBranch` (sim), `TestTheLinkToAConflictingHeadIsNotPassedOn` (judge) | [w2](bugs/w2-refused-proof-followed.md) |
| W5, E7 | A retired log that was down at first was never asked for its own head again | fixed | `TestARetiredLogThatWasDownAtFirstHasALargerForkProven` (sim) | [w5](bugs/w5-retired-log-down-at-first.md) |
| E8 | One witness call began a retired log's branch at a fork | fixed | `TestAWitnessCallBeginsNoBranchOfARetiredLogThatAnswers` (sim) | [e8](bugs/e8-witness-call-to-a-retired-log.md) |
| E9 | Honest heads left the auditors of a retired log on different tips | fixed | `TestAllAuditorsReachARetiredLogsLastHead` (sim) | [e9](bugs/e9-tips-apart.md) |
| E10 | Auditors called two conflicting heads of a retired log consistent | fixed | `TestAClientsHeadDoesNotMoveARetiredLogsBranch` (sim) | [e10](bugs/e10-two-tips-of-a-retired-log.md) |
| Z3 | The commands dropped a forked head of joined files, and `judge` said "consistent" | fixed | `TestEveryHeadOfJoinedFilesIsRead`, `TestTextBesideAHeadIsNotSent`, `TestJudgeCallsNoFileConsistentThatItReadInPart` (cli) | [z3](bugs/z3-joined-files.md) |
| Z4 | JavaScript refused heads under a new key while its one named node was down | fixed | `TestJavaScriptAsksRelaysForANewKeyWhileItsNodeIsDown` (clients) | [z4](bugs/z4-js-node-down.md) |
| Z5 | `verify` with several keys still blamed an honest log | fixed | `TestOfSeveralKeysVerifyBlamesOnlyTheSigner` (cli) | [z5](bugs/z5-both-heads-by-another-key.md) |
| Z6 | `pollinate` did not ask again after an unreadable answer | fixed | `TestAnUnreadableAnswerIsAskedForAgain` (cli) | [z6](bugs/z6-unreadable-answer.md) |
| D4 | The guard for an unlisted log never held back a relay, so new disks in turn lost its heads | fixed; what I6 leaves stays open | `TestARelayOnANewDiskStopsShortOfTheSoleAuditorsCopiesOfAnUnlistedLog` (sim) | [d4](bugs/d4-relays-passed-the-guard.md) |
| H7 | A witness call during the search for a retired log's branch began it at a fork | fixed | `TestAWitnessCallDuringTheSearchBeginsNoBranchOfARetiredLog` (sim) | [h7](bugs/h7-call-during-the-search.md) |
| H9 | A first witness call of a retired log ran out of time | fixed | `TestAFirstCallDoesNotWaitTwiceForARetiredLogThatHangs` (sim) | [h9](bugs/h9-two-waits-in-one-call.md) |
| A10 | Relays folded away the pollen of an idle log | fixed | `TestThePollenOfAnIdleLogIsNotFolded` (sim) | [a10](bugs/a10-folded-pollen.md) |
| A5 | After a log's key was replaced, a fork under the new key got evidence with a head under the removed one, and after a restart none | fixed | `TestAForkUnderANewKeyIsSetAgainstAHeadUnderThatKey` (sim) | [A5](bugs/a5-evidence-under-two-keys.md) |
| A7 | A stop kept an auditor's last unresolved heads and refused proofs from the others | fixed | `TestRefusedHeadsReachEveryAuditorThoughTheirsStopsAtOnce`, `TestARefusedProofReachesEveryAuditorThoughItsOwnStopsAtOnce` (sim) | [a7](bugs/a7-heads-lost-with-an-unsealed-block.md) |
| A8 | With a tick of about 48 s or more, no head reached an auditor | fixed | `TestTheLongestTickKeepsNoForkFromTheAuditors` (sim), `TestNoTickMakesALullOutlastTheTenMinutes` (round) | [a8](bugs/a8-long-tick.md) |
| A9 | Replays of old heads, or one head far ahead, stopped the pollen of a witnessed log without a `url` for an hour | fixed | `TestNeitherReplaysNorAHeadFarAheadStopThePollenOfAWitnessedLog` (sim) | [a9](bugs/a9-replays-stop-witnessed-pollen.md) |
| B10 | A forked log could switch off its warning with heads that some clients cannot verify | fixed | `TestALaterPieceThatSomeClientsCannotVerifyHidesNoOther` (ledger), `TestJavaScriptVerifiesEvidenceWhoseHeadHasSHA224` (test/clients) | [B10](bugs/b10-hidden-warning.md) |
| B7 | One relay with an old directory made clients drop a forked head under a log's new key | fixed; a Go program must call `Client.OpenHeld` | `TestPollinateLooksPastARelayWithAnOldDirectory` (cli), `TestOpenHeldAsksOnUntilTheHeadOpens` (client), `TestJavaScriptLooksPastARelayWithAnOldDirectory` (clients) | [b7](bugs/b7-old-directory.md) |
| B8 | Joined files lost a forked head in silence | fixed | `TestJoinedFilesAreReadHoweverEachWasSaved`, `TestJudgeReadsAListOfLogsInJSON` (cli), `TestASigsumAnswerWithTwoHeadsIsRefused` (head) | [b8](bugs/b8-joined-files.md) |
| D10 | Honest heads under a former key stayed unresolved on a new disk | fixed | `TestHonestHeadsUnderAFormerKeyDoNotStayUnresolvedOnANewDisk` (sim) | [d10](bugs/d10-open-under-a-former-key.md) |
| D8 | While all heirs were crowded, a dead relay's parcels got no new copies, so later new disks lost acknowledged heads | fixed | `TestAnEstateThatNoHeirCanAdoptGetsNewCopies`, `TestALiarCannotHaveACrowdedHeirKeepAParcelInAnothersName` (custody) | [d8](bugs/d8-crowded-heirs-copies.md) |
| D9 | An honest log that was removed and listed again was reported as tagging | fixed | `TestALogThatIsListedAgainIsNotHeldToTheDefaultBudget` (sim) | [d9](bugs/d9-relisted-log-reported.md) |
| E11 | Handed-in heads above the tip stopped the pollen of a witnessed log without a url for an hour | fixed | `TestHeadsThatUseUpTheBudgetDoNotStopThePollenOfAWitnessedLog` (sim) | [e11](bugs/e11-heads-above-the-tip.md) |
| E12 | an auditor that had missed an edition stayed unready while two far ones were dead (from O1's fix; in no release) | fixed | `TestAnAuditorThatMissedAnEditionGetsReadyThoughTwoFarOnesAreDead` (sim) | [E12](bugs/e12-far-auditors-dead.md) |
| E13 | with under three auditors, new disks in turn lost the archive of a removed log | fixed | `TestWithOneAuditorTheArchiveOfAnUnlistedLogOutlivesNewDisksInTurn` (sim) | [E13](bugs/e13-archives-of-removed-logs.md) |
| E14 | A retired log that was down when its branch began was never asked again | fixed | `TestARetiredLogThatWasDownWhenItsBranchBeganIsAskedAgain` (sim) | [e14](bugs/e14-retired-log-down-at-first.md) |
| I10 | After one of 4 to 6 relays was replaced, or seven became six, waiting parcels lacked escrow for the present relays, so two crashes lost acknowledged heads | fixed | `TestOneCopyAndANewRelayOpenEveryParcel`, `TestParcelsGetEscrowWhenSevenRelaysBecomeSix`, `TestAParcelInFlightDuringAnEditionIsSealedAgainBeforeReady` (custody) | [i10](bugs/i10-escrow-for-former-relays.md) |
| I12 | A relay that was listed before it started made all others unready for a scan of the homes | fixed | `TestARelayThatIsListedBeforeItStartsDoesNotMakeTheOthersWaitForTheHomes` (sim) | [i12](bugs/i12-listed-before-it-starts.md) |
| I13 | A space between a checkpoint and a joined CT head dropped that head | fixed | `TestJoinedFilesAreReadHoweverEachWasSaved` (cli) | [i13](bugs/i13-space-between-files.md) |
| I8 | After a log was removed, auditors that joined stayed unready for a window | fixed, for removals that this release signs | `TestAuditorsThatJoinAfterALogWasRemovedGetReady` (sim) | [i8](bugs/i8-joiners-after-a-removal.md) |
| I9 | A witness call hid a fork of a retired log that answers slowly | fixed | `TestAFirstCallHidesNoForkOfARetiredLogThatAnswersSlowly` (sim) | [i9](bugs/i9-slow-retired-log.md) |
| X4 | A block that came twice held the next one up for a second | fixed | `TestABlockThatCameTwiceDelaysNoOther`, `TestNoBlockWaitsForARestingPoll` (feed) | [x4](bugs/x4-block-that-came-twice.md) |
| C13 | A new disk greeted only the relays in its `directory` file, so disks replaced in turn lost the heads of a relay that had joined since | fixed | `TestNewDisksWithAnOldDirectoryWaitForARelayThatHasJoined` (sim) | [c13](bugs/c13-greeting-old-directory.md) |
| C14 | An owner that was short of custodians freed the only other copy of acknowledged heads | fixed | `TestStandInsOutlastARestartOfTheirCustodian`, `TestACustodianWithRoomForOneSetOfStandInsKeepsIt` (custody) | [c14](bugs/c14-stand-ins.md) |
| D11 | After a change of key, a fork under the new key got no evidence that verified | fixed with A5 and A6 | `TestAForkUnderANewKeyIsSetAgainstAHeadUnderThatKey`, `TestAHeadUnderARemovedKeyHidesNoForkUnderTheListedOne` (sim) | [d11](bugs/d11-fork-under-the-new-key.md) |
| E15 | A backlog of witness calls stopped the pollen of a log without a url for an hour | fixed | `TestThePollenOfAWitnessedLogGoesOnAfterABacklogOfCalls` (sim) | [e15](bugs/e15-backlog-of-calls.md) |
| F15 | Dropping a log's old key erased a fork under its new key | fixed | `TestAForkAboveTheTipOutlivesTheKeyOfItsOpponent` (sim) | [f15](bugs/f15-fork-above-the-tip.md) |
| F16 | A history that was rewritten under a new key got no evidence and no alert | fixed | `TestAHistoryThatIsRewrittenUnderANewKeyIsNotPassedOverInSilence` (sim) | [f16](bugs/f16-rewritten-under-a-new-key.md) |
| F17 | A head that could not be read was passed over in silence | fixed | `TestWhatLooksLikeAHeadIsNotPassedOverInSilence`, `TestBothHeadsOfASigsumAnswerAreKept` (cli) | [f17](bugs/f17-passed-over-in-silence.md) |
| H10 | With B11's first fix, one lying answer to one poll put every auditor and the pollen on a fork | fixed by undoing that fix; never released | `TestABranchShownToOneAuditorDoesNotBecomeThePollenOfASlowlyPolledLog` (sim) | [h10](bugs/h10-one-lying-poll.md) |
| H11 | A retired log that had answered was polled again after a restart | fixed | `TestARetiredLogThatHasAnsweredIsNotPolledAfterARestart` (sim) | [h11](bugs/h11-polled-after-a-restart.md) |
| J6 | A history that was rewritten under a new key through witness calls raised no alert | fixed | `TestEachLogThatCallsWithARewrittenHistoryUnderANewKeyIsNamed` (sim) | [j6](bugs/j6-rewritten-through-calls.md) |
| J7 | The alert for a rewritten history named one log only | fixed | `TestEachLogThatCallsWithARewrittenHistoryUnderANewKeyIsNamed` (sim) | [j7](bugs/j7-one-log-only.md) |
| X5 | With under three auditors, a slow relay took over a minute to be ready | fixed | `TestNoBehaviourHidesAForkAndOnlyForgersAreNamed` (hostile) | [x5](bugs/x5-slow-relay-unready.md) |

## The scripts of the known bugs

[The last record](last-record.md) has the latest run of those of a584703, and the check against every promise.

On 0b1790f, 61 of the 62 scripts that show a known bug were run with their full waits. Those that depend on a race were run five times.
Some had to be adapted to the design, such as `relay/heir-loss`, which now asks `/v1/heads`. `clients/never-proven-hour` ran with a shortened hour.
On f14c0f3 that one ran with its whole hour, and a crowd every five seconds, and so did the 62nd, `operator/alert_after_new_key`. Both were `OK`.

| Result | Scripts |
|---|---|
| showed the bug | `auditor/witness-tags` (K30) |
| could not run | `auditor/two-processes`, whose second process was not ready in time on a busy machine; it was `OK` on d261a83 and d0d0917 |
| `OK` | the other 59 |

On the redesign before its fixes (731bd34), 30 showed their bug and three could not run. For the rest, each bug's file says whether its script still reached the trigger.
