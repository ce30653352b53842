# K25: one key cosigned two branches

**Found by** an independent test of the auditor (`auditor/two-branches`, `auditor/two-processes`).

**How it showed.** A frozen process woke after a standby had cosigned, and new keepers let it cosign another branch. With two processes, a key cosigned a smaller tree after a larger.

**Cause.** A running auditor pledged to new keepers without the old ones, who alone knew of the standby. A call that moved nothing asked no keeper for a minute.

**Fix.** A pledge needs a quorum of the last pledge's keepers too. A process that has missed an edition searches every node, as at a start. A call that moves nothing reads a quorum's marks (`pledge.mark/1`), and the cosignature has the time at which that round began.

An auditor that had lost its disk, together with every keeper that answered, still cosigned after 20 s. Now only keepers that hold a pledge count as remembering, and if those are too few to meet every quorum, it waits for the rest. Its 503 and its log name them. One silent relay would then stop a new auditor for good, so `init` and `keygen` leave `data/new-key`, which excuses the key until its first pledge ([T2](t2-restart-before-the-first-pledge.md)).

**What failed.** Still open: if every copy is lost, the auditor cosigns afresh. Refusing whenever the mark is missing would stop every auditor whose folder an earlier release made. Cosignatures cannot stand in for a pledge: no node stores them. Old backups at over a third of the keepers can also hide a newer pledge.

**Cost.** A round trip to the keepers for each repeated call; calls that wait together share one. After a change of keepers, two thirds of the former ones that are still listed must answer once. An auditor without the mark that finds too few pledges cosigns nothing until all its keepers have answered or left the directory.

**Tests.** `TestNewKeepersDoNotHideAnotherProcessesPledge`, `TestAProcessThatMissedAnEditionSearchesEveryNode` (pledge), `TestNoSmallerTreeIsCosignedAfterAnotherProcessHasPledgedALargerOne` (witness). Also in witness: `TestAPledgeBindsThoughItsLastCopyIsOutOfReach`, `TestAnOldPledgeDoesNotStandInForOneThatIsOutOfReach`, `TestANewAuditorCosignsThoughAKeeperNeverAnswers`. `TestAPledgeBindsThoughEveryCopyIsLost` is expected to fail.

**A second process may never say ready (X3).** The script `auditor/two-processes` gave up on that in some runs. That process listens on other ports than the directory names, so no peer can bring it a home's copies, and its
`problem` says that peers cannot reach it. It still serves its lists and cosigns. With the script waiting for the lists instead, the key never cosigned the smaller tree.

## Cosignatures at relays

Every relay now stores the largest cosignature that it has gathered of each auditor and log, and a starting auditor asks all relays for its own (`pledge/cosignatures.go`). With real processes, an auditor that was wiped with its five holders cosigned a fork at d59e502. Now the sixth relay's copy makes it refuse. The same helps against old backups, and with [T2](t2-restart-before-the-first-pledge.md).

A cosignature counts only if it is larger than the pledged tree, and then replaces that. The union of both would stop an auditor whose mirror cannot link them, as [it once did](../pledges.md).

**What is left.** Relays learn a cosignature at their next poll, and only of a head that may become pollen. If every node that answers has lost it or gone back to before it, nothing tells that world from one in which it was never made. When all those disks are empty, an auditor without `data/new-key` could refuse for good. That was not built: it would also stop every network whose operator empties all data folders on purpose, and would not help against backups.

**Cost.** A start calls every relay once, waits up to 2 s for silent ones, and cosigns only once half have answered. A relay writes each new cosignature with its checkpoint, without a sync.

**Test.** `TestACosignatureAtAnyRelayBindsWhenEveryHolderHasForgotten` (witness). Its two cases without a url passed before too, by the relays' tips.

## Refusing when no node remembers the key

That refusal was then built, in the commit "Cosign nothing with a key that no node remembers", and taken back. It passed `TestAPledgeBindsThoughEveryCopyIsLost`, also with real processes, and the auditor still judged and proved forks.
But a new auditor that loses its own disk before its first pledge also has no mark and no pledge anywhere. So one lost disk stopped it until an operator acted.
`TestAnAuditorOnAnEmptyDiskTakesNoClientsHeadForItsBranch` and `TestAnEmptyDiskTakesNoForkForItsBranchAfterALogsKeyIsReplaced` (sim) require that one to cosign, and failed.
To tell the two apart, a holder would have to say that its disk is older than the key's listing. That is not built.

## Cosignatures for witness calls

Relays got a cosignature only once its head could become pollen. A log's calls can run far ahead of its `url`, so an auditor that was wiped with its holders still cosigned a rival of such a head, beside an intact relay.
Each log's largest cosignature now goes to relays at their next poll, with its checkpoint. They store it where the door never reads, and it stays out of the pollen.
That costs a relay up to one signature check for each witnessed log, auditor and poll. The two cases "a head that no poll has brought" of `TestACosignatureAtAnyRelayBindsWhenEveryHolderHasForgotten` failed before.

What remains is a limit: no copy within reach. With all disks empty, the nodes are those of a new network whose folders came without `data`, which must cosign.

## Holders vouch for an unused key

The refusal is back, with the missing half. A holder marks a key as unused if it sees it listed while running, in an edition signed since its start, or if it is itself a new auditor under an edition that names no earlier one. The first pledge replaces the mark.
An auditor without `data/new-key`, of whose key nothing is found, cosigns only if more holders have that mark than a quorum can spare. Otherwise it judges, and its `problem` names the remedy.
So empty disks no longer lead to a second branch. The two simulations that had failed pass unchanged.

**Cost.** A network whose data folders are all emptied needs new auditor keys. A founding auditor that loses its mark before its first pledge needs its operator, unless enough other auditors hold for it: a relay cannot tell its first disk from a later one.

**What is left** needs backups, which bring a mark back. [T2](t2-restart-before-the-first-pledge.md) shows why no rule helps there.
Until the first edition after the upgrade, auditors that join after the loss also pass for founders. That matters if they are over a third of the holders. Asking for serial 1 would close that, but the two simulations found their networks at serial 2, and failed.

**Tests.** `TestAPledgeBindsThoughEveryCopyIsLost`, `TestAKeyWhoseHoldersSawItListedCosignsWithoutItsMark` (witness).

A holder that had skipped an edition vouched wrongly: [K632](k632-vouching-after-a-skipped-edition.md).

**The rig met this refusal.** To give a network a history, it emptied each data folder before the first start, with `new-key`. No auditor then cosigned, and `two-cores/almanac` failed in CI. The rig now keeps that file; the scenario is unchanged.
