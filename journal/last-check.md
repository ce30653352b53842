# An outside check of the promises

**Problem.** The rig's checker grew with the product, so the two can share a mistake. The last outside check left out malicious relays, overload, the upgrade and privacy.

## Method

A program on Go's standard library plays eleven logs, the clients and the faults against real processes. It records each hand-in, ticket, feed page, look-up and
request to a log, and judges the record against 136 claims from the brief and the docs. Its Merkle and signature code is its own; only the malicious relay is the rig's.
Each run has seven honest relays and four auditors. All five share three cores, with their data in memory.

| Run | Plays |
|---|---|
| `faults` | Kills, pauses, empty and old disks, partitions, dark logs and an edition. Two relays are destroyed at a fork's acknowledgement. |
| `liars` | Such faults, beside a relay that keeps nothing, drops, lies, replays, stalls and forges, in turn. |
| `privacy` | 49 clients, faults, and a relay that claims crowds. No pending head may show in a list, at a log or on another node's disk. |
| `upgrade` | From d59e502, node by node, with heads in custody. Each node is killed twice in its first start. |
| `overload` | 2,400 new old heads a second for 45 s, with all nodes on one core, and three kills. About half get `retry`. |

Afterwards the logs go dark, and each auditor is cut off to count a head's copies. Except in `overload`, two auditors then lose their disks, and each head is looked up again.

The program is in the history, with its instructions:

```sh
git checkout "$(git log -1 --format=%h --diff-filter=A -- test/lastcheck/main.go)" -- test/lastcheck
```

## Results

| Code | Seed | Hand-ins | Forks | Rows held | Broken | Worst fork, faults included: `faults`, `liars`, `upgrade`, `overload` |
|---|---|---|---|---|---|---|
| e8947d7 | 2 | 33,305 | 437 | 55 | `liars` [did not start](#a-slow-start) | 46, none, 73, 27 s |
| b5e5a82 | 3 | 45,333 | 622 | 56 | 0 | 40, 35, 79, 35 s |
| 2bc9c3f | 4 | 46,954 | 671 | 56 | 0 | 34, 33, 64, 56 s |
| 0368535 | 5 | 53,199 | 703 | 56 | 0 | 43, 57, 64, 112 s |
| 9e8d40a | 6 | 36,338 | 448 | 56 | 0 | 31, 28, 67, 19 s |

The other 80 rows are not judged. They include full size, zones, folding, the almanac, power cuts, full disks, clocks, timing channels, the road's anonymity
and most of the clients' rules. A row holds if no observation broke it, which does not try each of its clauses. Of the flood's heads, one in a hundred is followed.

Each of four planted bugs was found:

| Bug | Run | Found as |
|---|---|---|
| No copies before the acknowledgement | `upgrade` | A dead relay's fork is not out in 60 s |
| A crowd of 49 | `privacy` | Pending heads in lists, at a log and on other disks |
| No signature check | `faults` | Forged heads shown, and false forks |
| Proofs cut short | `liars` | Wrong proofs |

## Wrong guesses

A first run, of e8947d7 with seed 1, broke seven rows by three rules that asked for more than the docs promise:

| Rule | Why it was wrong | Now |
|---|---|---|
| With 49 clients, no status counts an unresolved head. | Auditors have polled heads too. | Only for the log that nobody polls |
| Without a fault, each current head is on every feed. | With no answer in 2 s it goes to the auditors alone, as on busy cores. | A tenth may, and any number under overload |
| Each head has its verdict at the end. | No time is promised. The log shared the overloaded core, and 33,000 heads became unresolved. | The log has another core, and only `overload` may end so |

## A slow start

Twice in about 200 first starts of e8947d7 beside a liar, one honest relay took long to be ready: over 25 s, and over 90 s. The first was in custody's `awaitHeirs`, though
every relay ran. By reading, that wait ends after about 135 s. It did not show in 128 starts of 2bc9c3f, but no change was aimed at it, and the cause is unknown.

## Fixes, tried on real processes

| Fix | Trial | Result |
|---|---|---|
| K105 | All other nodes are destroyed | The relay acknowledges from its page for 27 s; e8947d7 still does after 75 s. A settled head is still acknowledged after 75 s. |
| K140 | Rounds a minute apart, six runs | The dropper is named after 42 to 93 s |
| K142 | Three of five relays and the auditor are killed just after the first start, six times | Ready again |
| K158 | An overlap of keys ends after 0, 1.5 and 3 s | Pending forks are out within 7 s |
| K84 | Custodians are killed beside a backlog, and its two owners lost | All 234 forks come out. The erasure itself was not tried. |
| K130, K131 | A log lies to one auditor; another and a relay lose their disks | The others end on the true branch |
| Evidence on a new disk | Four rivals a size, dark logs, twelve disks in turn | No piece is lost, but neither does e8947d7 lose one here |
| A slow log | Proofs take 5 s | 61 questions for 61 heads |
