# The tests that changed for the store

A second reader, who wrote none of the changes, checked each test of 3be3f6cb that had changed or gone by f5e03165 in the store, the budget, the judge, custody and the backlog, and the rig's code that bears on them.
It went by the diff, and then compared that with the authors' lists. The checker and the existing scenarios are unchanged. The reader's own repairs have had no second reading.

A test may change for a new rule, or give way to one as strict. Here the rule is that a home may send relays their proven heads in [segments](copies-in-bulk.md), and 391fbe53 names it.

## Weaker

| Test | What changed | Verdict |
|---|---|---|
| `upgradedAfterFolding` (sim) | Its code did not. But it deletes records to make an earlier release's store, and now left their listings. | Restored in f5e03165: the listings go too. |
| The liar `many-signers` (rig) | It spoils a page's first single record, where it spoilt the first record. | Narrower, and staying so. A relay has most heads in segments, so this liar acts only once it has a head by itself. No scenario uses it, and `TestMadeUpSignersCostLittleBeforeTheyAreRefused` is unchanged. |
| `BenchmarkRefill` (e2e) | It fills the auditors through `home.Put`. | Accepted. Those heads are in no segment, so relays no longer have them, and the refill has only auditors for sources. Its times do not compare with earlier ones. |

## Following the rule

| Test | What changed | Verdict |
|---|---|---|
| `holding`, `expectCopies`, `TestRelaysMakeUpForAuditorsOutOfReachAndPassTheCopiesOn`, `TestARelayDropsItsOldestProvenHeadsOnlyBesideThreeAuditors` (home) | A head also counts in a whole segment. | As strict: it must verify and have its proof, and a header does not count. |
| `TestAHomeThatWasOutOfReachIsOfferedOnlyWhatItMissed`, `TestAFullRelayStopsPullingHeadsThatItHasNoRoomFor` (home) | They go by the heads that segments and headers name. | As strict, with the same limits. |
| `dropRelaysCopies` (sim) | It deletes segments and listings too, and fails if a head is left. | Stricter. |
| The census behind `expect.copies` (rig) | It counts the heads in whole segments, each once for a node. | As strict. It verifies no head, and did not before. |
| `BenchmarkARelayTakesAProvenHead` (home) | Deleted. | It asserted nothing. `BenchmarkKeep` measures all holders. |

## As strict, or stricter

| Test | What changed | Verdict |
|---|---|---|
| `TestAUsedDiskWithManyRecordsSoonGetsJustThoseThatItLacks`, `TestARestartCostsNoLookUpForEachCopy`, `TestARelayWithManyRecordsSoonHasThoseThatItLacked`, `BenchmarkRefill` (home) | They write records without listings, as format 5 has them. | The same limits, and they now cover the upgrade. |
| The fake disks of `world_test.go` and `bench_test.go` (replica) | They keep listings, and the first counts look-ups as reads. Two limits went with their code. | Stricter. |
| `TestMarksOfAnEarlierReleaseCountThoughTheLogHasTwoKeys` (sim) | It cuts values of 24 bytes, not 16. | As strict. That also voids the summaries, which an earlier release lacks. |
| `TestAnOwnerThatFreesNothingHoldsAnEditionUpForALease` (custody) | Its owner also frees nothing in a renewal that rides on a parcel. | The same fault and assertions. |
| `TestTheLargestHonestMessagesArrive` (custody) | The largest parcel carries the largest renewal. | Stricter. |
| `TestTheLargestHonestMessagesArrive`, `BenchmarkHomes` (judge), `FuzzPage` (almanac) | A name or a signature. | Unchanged. |
| `TestLyingRelayCannotTakeTheEvidenceFromJavaScript` (clients) | Its three relays have three URLs. | The same assertions. Relays that share a URL now count as one. |
| The load generator, 4bdf7ab9 | A head whose proof came with `retry` counts as taken. | Stricter: such heads were already counted as let go, so only the divisor of `let_go` grows. |
| The load generator, 6896686b | It counts the clients whose relays all refused the connection. | Only the report shows that count. They stay offered and unacknowledged, and the traffic is the same. |

## What no test had covered

The reader found three faults of segments, each with a test that failed first: [K1080](bugs/k1080-headers-before-their-heads.md), and [K1081 and K1082](bugs/k1081-heads-in-no-segment.md).
The test of an earlier release's records had given them to the relays as well, and never took all of those away.
