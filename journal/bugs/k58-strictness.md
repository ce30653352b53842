# K58: are the tests as strict as before the redesign?

**Asked by** the list of known bugs: two tests failed in one run of CI and passed in the next, and nobody independent had compared them.
This is a reading of `git diff -M b7e22d2 731bd34` by someone who wrote none of those tests: the scenarios, `test/`, the simulation, the checker,
the report, and the rig's plan and record. The commits between are lost, so a test that is new in 731bd34 cannot be compared with its first
version. Unit tests inside the product's packages were not compared. The page describes 731bd34, but for the column "Now".

## The three suspects

| Test | Finding |
|---|---|
| `TestANodesLoadGrowsFarSlowerThanTheNetwork` | Only imports and a comment changed. The product was changed to pass it ([feeds-signed-blocks.md](../feeds-signed-blocks.md)). |
| `TestTheCheckerNamesEachBrokenPromise` | Nine sabotages, up from eight. Two moved from `tripwire` to the new `at-the-door`, and one of those became another edit. Runs now take turns, one for 8 cores, which is stricter: a missed deadline no longer passes for a sabotage's doing. |
| `ack_within` | No old scenario's value was raised or removed. It was added to `full-hourly` and to new scenarios, and must now also hold in the worst minute. |

No seed or count of seeds changed in the simulation: 13 for chaos, 2 and 60 for folding, 40 for the liars. No old scenario's deadline, exposure,
rate, fault or seed became looser. `full-hourly`, `full-peak` and `full-lost-relay` became stricter, and the default load now has heads of every
age on new connections.

## Looser without need, and since restored

| Where | What 731bd34 did | Now |
|---|---|---|
| `check/spread.go` | Excused every published honest head of a log that withholds or has no URL. | Those in the sample, and those that stay unresolved, must be on every auditor's own feed. The record names the sample. `TestUnresolvedHeadsMustReachEveryAuditor` |
| `check/homes.go` | Excused a head that was lost with its homes even if nobody had found it consistent. | A look-up or its ticket must have. The excuse stays where the ticket could not tell: see [the checker](../../docs/checker.md#the-loss-of-all-three-homes). |
| `check/privacy.go` | Excused all pollen of a log without a URL. | Auditors must list it. |
| the forks of old scenarios | `same-size` and `smaller` forks had been seconds old, and got any age up to 120 days. | Each series has one with `age = "1s"` beside it, and both `at-the-ack` files have a young twin. The blow in `small` is still at a fork of any age. |
| the six old `full-*` scenarios | Ten of the 20 forgers lied in other ways instead. | Twenty forge again, beside the ten liars. These files have only been planned since, not run, so their figures are for ten of each. |
| `mixstudy`'s test | 2,000 hand-ins a second in place of 11,000, no inherited heads, and a weaker control. | A second test has the old rate and limits: 10 s, 27%, and 45% with fixed carriers. It showed R1. The guesser does know the time of each hand-in; the first reading had that wrong. |
| `test/e2e` `pollinate` | Took any failure whose output has "your head conflicts". | Each call names the exit status that it expects. |

## Looser, and justified

| Where | Change | Why it is needed |
|---|---|---|
| the record | Ordinary heads are sampled (about 10,000), and so are proofs (1,000 hand-ins) and cosigned notes. Before, all heads and proofs were checked. | There are millions of distinct heads. The loss of a few can now go unseen, also in small scenarios, where about 100 a second are followed. |
| `checkSpread` | Asks only published heads to be at every auditor. `checkFound` asks that the rest are found through any. | Homes. |
| promise 1, and the chaos test | Excuse an old consistent head whose three homes lost their disks together (in the chaos test, within 20 s), and one seen only beyond a lasting cut. | Three losses are more than is promised. At b7e22d2 relays had it too. |
| promise 2 | Excuses an unacknowledged fork whose relay may have stopped on a disk fault. The time after an outage leaves out the wait for the log to reach a larger fork. | That is a crash; no proof exists before. The ten minutes are judged as before. |
| crowds | With 4 to 6 relays a pooled crowd takes 2 senders, and from 64 relays a sixteenth. More heads "rightly wait". | Promise 4 is stricter by as much. |
| the default lease | 12 s, so heirs may see heads sooner. | The product's default. |
| backdated tags | At most 260 could get out; now 2,000 are acknowledged and reach their homes, and none may be public. | No ration. It is weaker for tagging, and the threat model says so. |
| folding | A relay need no longer list an unresolved head. | Relays keep a bounded number. |
| the liars' plots | A liar floods with 200 heads and publishes nothing; split views go to auditors only. | Only auditors publish and poll. |
| tags in signatures | The auditors now go away after the head came, not before. | A relay has no other source. |
| a malformed size | `+42` in place of `042`. | K19. |
| several simulations | Run only with `TREEPOLLEN_LONG`, so without the race detector. | Time. CI still runs them. |

## Tests that vanished

| Gone | In its place |
|---|---|
| Tests of quotas, lanes, the throttle and referrals (`bury_test.go`, `spent_lanes_test.go`, both `referral_test.go`, parts of `old_forks_test.go`) | The mechanisms are gone. Floods, dark logs and logs without a URL have tests in `floods_test.go`, `homes_test.go` and `logs_test.go`. |
| `TestHearsayDoesNotUncoverTagsOfAPublicTree`, `TestOnlyAProofExcusesAnOldHeadThatNeverCameOut` | Hearsay and that excuse are gone. |
| `foldbench` (`TestRelay`, `TestAuditor`, `TestCatchUp`, `TestIdle`) | Measurements. `keepstudy` and `costbench` cover a part. |

## Limits that 731bd34 added to the docs

Lost data or a missed fork:

- Old consistent heads are lost with the disks of their three homes, and so are the hashes of folded heads. A home that was away for longer than the window does not fetch those.
- Under overload an acknowledged head, also a fork that the mirror cannot judge, can wait for minutes; under lasting overload, for the whole backlog.
- A shed fork that the mirror cannot judge relies on the client. At b7e22d2 the relay read it later.
- A dark or throttling log sends all its old heads to every auditor, and an auditor short of CPU lags on a fork among them. Proof comes at the log's rate.
- Paths through more than two relays can pass ten minutes, and a relay carries 256 KiB/s of unresolved heads across a split.
- Relays refuse outsized heads; clients do not fetch evidence over 320 KiB; some heads that other verifiers take fit in no evidence; the smallest trees of a log without tiles cannot be proven.
- While a relay reaches no auditor, a colluding relay can lead it onto a fork.
- An all-clear covers only forks that reached most auditors and most relays. A backup passes for intact, and a network that lost most relays' disks for new.

Availability:

- With under three auditors, receipts stop at the relays' `disk_budget`. With no auditor in reach, custody fills and hand-ins get `retry`.
- With 4 to 6 relays, heads wait while only one is up. In a partition a relay waits out a lull. A restarted custodian forgets a request for two minutes.
- A new network waits for its relays, and an auditor can stay unready while most auditors are dead, or one auditor and most relays. One dead auditor keeps all nodes touring.
- A log can make every node keep 1 GB of evidence, and auditors have no disk budget. Over 1,000 addresses evict an auditor's slow readers.
- The busiest relays need more than one core. `TestSmall` can fail on two slow cores. The client's state grows while a log withholds.

Privacy and trust:

- Fifty addresses in ten networks, or 22 liars, close rounds at will. After a lull a head can leave alone. A relay that hears of a round late stands out.
- Tags that relays cannot judge go up beyond the budget, without the throttle of 256 an hour. A stolen relay key also unmasks its escrowed shares.
- A relay sees the serial of a client's directory, and whether it knew of the forks.
- DNS rebinding is not stopped behind an outgoing proxy. A former keeper's stolen key convinces whoever has not seen the hand-over.
- The checker cannot see the loss of a few heads outside its sample.

The docs also stopped naming limits, with no word on whether they are mended. One was the checker's blind spot for a relay that hangs without a fault ([K61](k61-excuses.md)).
