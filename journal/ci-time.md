# The time that CI takes

**Problem.** `.ci/run` took 43 to 51 minutes on 32 cores. The goal was under 25, with no test weakened or dropped.

The parts were measured once each, on five cores of a busy 32-core EPYC VM. The totals are computed from them.
Each run of CI now prints its own table.

## Where the time goes

| Part, as of d59e502 | Core-minutes | What bounds it |
|---|---|---|
| Growth test: 50, 400 and 900 relays | 33 | 900 relays take about 22 of them, and used 2.9 of 5 cores. 12.7 GB. |
| Many random faults | 11 | one seed has 400 relays |
| Other long simulations | 17, for 224 of 248 | nothing: the seeds run side by side |
| Simulations with the race detector | about 44: 4 without it, and 10.9 times that in a sample of 14 | one thread; the longest test takes 4 minutes |
| Other packages with the race detector | 36 | one thread each: custody 7 minutes, mirror 4.5, feed 3, home 2 |
| Floods and the timing test | 5 | 4.2 minutes of real time |
| Sixty-relay scenarios | not measured | about 7.5 minutes of real time, on the whole machine |

| Small scenario | Hand-ins a second | Cores: mean, peak | Reserved before | Then |
|---|---|---|---|---|
| `old-heads` | 30 | 0.6 | 16 | 2 |
| `dense-faults` | 60 | 1.9 | 8 | 2 |
| `log-quota` | 100 | 1.1 | 16 | 3 |
| `lost-homes` | 100 | 2.4 | 16 | 3 |
| `malicious` | 300 | 2.6 | 8 | 5 |
| `fork-shapes` | 400 | 3.4, 4.1 | 8 | 6 |
| `let-go` | 400 | 3.9, 4.4 | 16 | 6 |
| `at-the-ack` | 400 | 3.3, 4.9 | 8 | 6 |
| `flood-replay` | 200, and 2,000 heads | more than 5 | 16 | 12 |

## The schedule

| Phase | Cores | Minutes, computed |
|---|---|---|
| All that has no tight deadline in real time | 8 for the largest simulation, half of them shared; 28 for the rest | 7.5 |
| Small scenarios, beside the floods | 28 and 4 | 8.5 |
| Sixty-relay scenarios, in turn | all | 7.5 |

| Change | Gain by itself, computed |
|---|---|
| Reserve cores by a scenario's load | about 6 minutes |
| A process for each test that the race detector keeps on one thread, the longest first | 4 minutes in place of at least 11 for four shards |
| Start the largest simulations first, on cores of their own | They waited for a turn among 250 parallel tests, and then shared their cores. Not measured. |
| Floods beside the small scenarios | 3 minutes |
| Also run `go test ./...`, as a user would | It costs about 10 core-minutes, off the longest path. |

Simulations run under `nice`, since the tests beside them wait in real time.
Below 16 cores the steps run in turn. Two cores would need over two hours, nearly as before: the work alone is about 190 core-minutes.

## The first whole run

It took 47 minutes, not the computed 23.5.

| Phase | Minutes | Why |
|---|---|---|
| First | 21, with custody's long tests cut off | The two largest simulations shared a process, and ran in turn for 8 and 10 minutes. Custody's 200 seeds ran in turn too, for 11. Each long simulation now has its own process. The phase's 380 core-minutes need 11 to 12 minutes however they are arranged. |
| Small scenarios | 8.5 | as computed |
| Sixty-relay scenarios | 17 | [A fault of the rig](observer-after-a-new-disk.md) cost 4. At 2,000 hand-ins a second the others fell behind, while tasks stalled on the disk for a quarter of the time; `partition` needed its overtime. |

In the second run the largest simulation took 20 minutes, and all else in its phase 12. It had six cores, `nice` and `GOGC=300`, and sat at its `GOMEMLIMIT` of 20 GiB.
Which of those cost the time is unmeasured; it has the first run's settings again.

So the schedule alone cannot reach 25 minutes. That needs a road that keeps up, and a cheaper hand-in.

## Cheaper simulations

At fa74eb9 CI took 32 minutes: 14, 9 and 9. On three cores, with the profiler on, `internal/rig/sim` then took 588 s of CPU, and now takes 432.

| Change | Share of the first profile |
|---|---|
| Logs with the same entries share their table of hashes, which each test filled anew | 7.5%, now gone |
| The nodes of one process check each head's Ed25519 signature once, with the standard library | 7.4%, now 1.5 |
| A simulated call's goroutine grows its stack in one step | all growing was 8.7%, now 4.9 |
| The collector waits for 128 MiB more garbage | 9.7%; what is left was not read off |

The growth test gained only 9%, in 40 simulated seconds of 400 relays. Its profile is timers, goroutines and calls, with no peak.
It ended 136 s after all else in its phase, so the small scenarios no longer wait for it, and the floods follow it on its cores.

## Reservations for a cheaper product

At fd2d520 CI took 28 minutes: 10, 9.5 and 8.5. The small scenarios used 9.5 of their 28 cores on average, since their reservations were those of the table above.

| Hand-ins a second | Cores used, mean of a run | Reserved before | Now |
|---|---|---|---|
| 100 | 0.9 to 2.6 | 3 | 3 |
| 200 | 0.6 to 2.8 | 4 | 3 |
| 400 | 2.2 to 3.8 | 6 | 4 |
| 200, and 2,000 flooded heads | 2.9 | 12 | 5 |

That should save about 2.5 minutes. Two more ways were left:

- **No race detection in the standard library's curve arithmetic.** Four simulations took 18.5 s of CPU in place of 21.5, in one run each. That would be about 20 s of CI, for a blind spot.
- **Two sixty-relay scenarios at once.** `young-forks` and `malicious-liars` use 10.5 cores together, which would save 70 s. But the first must acknowledge within 2 s, and they would share a disk. Not tried.

## Waits and waste

CI then took 1,692 s: 625, 567 and about 500. Each figure below is from one run on seven busy cores.

| Change | Gain by itself |
|---|---|
| Two tests of `test/scenarios` that `go test ./...` runs in full no longer run again while the small scenarios wait. | They took 54 and 7 s. |
| Two simulations of 480 nodes start first. One takes 1,004 s of CPU. | Not measured. |
| A simulated store counts its size as it is written, and no longer walks all its keys. | 16% of the first 74 s of CPU of the test of a log that signs every second |

The profiles of the short simulations and of that 480-node test are flat: calls, timers and CBOR.

## What failed, and wrong guesses

- **That the `two-cores` scenarios fit two cores.** aee4ff0 pinned each to two or four. `fork-shapes` fell behind for good, and again on 2.8 shared cores.
  On five it passed in 31 s. Runs share their cores again, so that a burst can use the neighbours' slack.
- **That only the simulations needed shards.** Custody alone would have held the first phase for 7 minutes, after its build.
- **That any flood costs one core.** `flood-replay` misses its 10 s on five cores, also with the binaries of d59e502.
- **A cheaper growth test.** Its profile is flat: signatures are 19%, and the collector 12%.
- **The test cache, to skip what the long tests repeat.** It does not see a variable that a package reads as it starts, so it could skip long tests. Rejected by reasoning.

## Limits

The disk is not reserved. `malicious` writes 50 MB/s and `flood-replay` 120, and this disk takes about 700.
While other work shared it, acknowledgements once took 500 ms in place of 22, and `old-heads`, `lost-homes` and `dense-faults` missed their share.
The kernel showed tasks stalled on I/O for 28% of that time. With syncs at 2 ms, the first and the last passed, and `old-heads` was as fast as at d59e502.

The sixty-relay scenarios cannot share the machine until [the road](bugs/k48-overload.md) costs less.

## A test of floods that starved

Under the race detector, at a load of 240, `TestFloodsStayWithinTheBoundAndEvictNobodyElse` took 36 s for one case, and its modest visitor got 400, apparently for being slower than the server allows.
It sets its limits in real time, so its package now runs with the floods, on cores of their own. The test is unchanged.

## The whole run

On an idle 32-core machine, 9e8d40a passed in 1,500 s, where e8947d7 had taken 1,692. Its first phase took 588 s, the small scenarios 422, and the sixty-relay set the rest.
