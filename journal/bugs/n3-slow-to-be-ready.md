# N3: a busy auditor took over a minute to be ready

**Found by** `two-cores/replay-faults`, in a run of CI on a machine that was busy with a second one. The fix of [N2](n2-ready-before-copies.md) caused it.

**How it showed.** Two auditors that had been killed were not ready 68 and 81 s after their faults ended, where the checker allows 60. A repeat on a machine with three times more load than cores took 91 and 97 s.

**Cause,** from timings in that repeat. After any start, each peer offered the names of all shared copies, 1,024 at a time. Each page cost a look-up for every name at both ends, and a sync, and
one page went at a time: 1 to 4 s each under load. A peer also said "done" only after its whole pass, which served all other keepers too.

**Fix** (`home/give.go`, `mend.go`). A page has 16,384 names, both ends read along their stores, and an auditor's page needs no sync. Only the copies that are lacking are looked up.
Each keeper has its own pass, and one that waits queues behind no other. The parts of an offer go together, and share a sync. A giver verifies one copy for each key of a log, not each copy.
No message changed, so either release serves the other, the older one at its old pace.

**Not done.** Digests of ranges. Heads that a node missed fall all over the ring, so nearly every range would differ. Digests that save the reading would have to be kept up at every write.

**What is left.** The time still grows with the copies: 6 µs of CPU for each at both ends together, where it was 94, on a store of 300,000 on a busy machine. An empty disk must also verify and store each one.

**Cost.** Up to four transfers at once to a keeper that lacks many copies.

**Tests.** `TestARestartCostsNoLookUpForEachCopy` and `TestAHolderThatTakesItsCopiesSlowlyDelaysNoOther` fail without the fix. `TestReadingAlongTheStoreWantsWhatLookUpsWant` and
`TestCopiesUnderARemovedKeyKeepNoOthersFromANewDisk` guard it (home).
