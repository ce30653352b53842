# T1: an auditor that had been away took a client's fork for its branch

**Found by** an independent test of the fixes to witnessing.

**How it showed.** A log without a url got its first cosignatures while one auditor was stopped. That auditor came back on its own disk, before the others or with a new key. It cosigned a victim's fork, and refused the honest log for good.

**Cause.** The fix for [Q2](q2-joiner-takes-a-fork.md) covered empty disks only. Any other asked just the auditors that it was in touch with, and took an empty list for "no branch".

**Fix.** Every search asks all auditors. One that finds public heads of the log, but has no branch, has missed its beginning, and needs the others' word as an empty disk does. On any disk, an auditor's own "no branch" counts only once it has searched in this run.

A simulation then showed the same after a partition, with no restart: the first head to come through began the branch. So only a witness call begins one at once now. Before any other head does, the auditor asks again.

An auditor that had just been cut off from the others still believed its first witness call, since their blocks take seconds to come through relays. One that reached nobody began a branch that it could not even cosign.
Now such a call first fetches the blocks of up to 15 relays. If most of those are silent, it needs the auditors' word (`judge/relays.go`).

**What is left.** Two first calls that come before either auditor's block has reached the other's relays begin two branches. Their later proofs [show the fork](x1-refused-proofs.md).
A vote among auditors would close that, but would keep a minority from giving a log's first cosignature while the rest are down.

**What failed.** Demanding that word for every log would stop a log's first cosignature whenever the live auditors restart while one is dead. Hence the test for public heads.

**Cost.** If the auditors that have the branch are all silent, the log gets 503 and its heads stay unresolved until one answers or they leave the directory. `problem` does not show that wait. A silent auditor can delay a log's first cosignature by 2 s, and a silent relay by 1 s. No format changes. An auditor of an earlier release still vouches at once.

**Tests.** `TestAnAuditorThatWasAwayTakesNoForkForItsBranch`, `TestAnAuditorThatWasCutOffTakesNoForkForItsBranch`, and for the cost `TestALogGetsItsFirstCosignatureAfterARestartThoughAnAuditorIsDead` (sim).
`TestAnAuditorThatReachesOnlyRelaysTakesNoForkForItsBranch` (sim), `TestAnAuditorThatIsCutOffFromAllBeginsNoBranch` (witness). `TestFirstCallsAtOneMomentBeginOneBranch` (sim) is expected to fail.

## A majority or a pin

With real processes, three first calls at one moment gave three cosigned branches at d59e502.

| Option | Result |
|---|---|
| Each auditor votes once, for the first head that it sees | Not built. Three first heads split three auditors for good, and honest clients bring different heads. |
| Let the vote gate only the cosignature | Not built. The loser would keep its branch, and its verdicts. |
| One fixed auditor decides | Not built. While it is down, no log can begin. |
| **Single-decree Paxos on the first head** (`judge/vote.go`) | Kept. The same three calls give one branch, in 0.29 s against 0.03 s (one run each, on loopback). |
| **A `pin` in the log's entry** | Kept beside it. One auditor can then begin alone. d59e502 reads such an edition, since it passes over unknown fields. |

A vote is on one disk only, and joiners can outnumber the old auditors. So before a vote the proposer [asks every node for pledges](g10-successor-begins-too-low.md) of the log, and one that it finds wins.
That replaced the marks "newcomer" and "established", the state "missed", and the fetching of relays' blocks before a first call.

**What failed.** Asking a retired log for its head before asking the relays took 2 s when both hung, so a first call got 503. They are asked together. Doing that with `sync.OnceValue` hung the simulation, whose clock stands still while a goroutine waits for a mutex.

**Cost.** Without a pin, a minority of the auditors begins no branch, and `problem` says so after 30 s. It still proves forks. Beginning a log costs a call to every node, three to each auditor, and two syncs at each.

**Tests.** `TestFirstCallsAtOneMomentBeginOneBranch`, `TestRivalFirstCallsEndInOneBranchThoughVotesAreLost`, `TestAMinorityBeginsNoBranchButProvesForksAndSaysWhy`, `TestAPinLetsOneAuditorBeginAndBindsThoseThatWereAway` (sim).
