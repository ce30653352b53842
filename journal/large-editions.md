# Large editions

**Problem.** To its peers a new key was a crash, and `sign` allowed two crashes an edition. So 400 new keys took 200 editions, and each showed two relays' pending heads to their heirs.

## New keys

| Option | Outcome |
|---|---|
| Swap the key inside a running node | Not built. Parcels, escrow, blocks, pledges and receipts all hold it, and each would need its own way to change. |
| A lasting identity key that certifies working keys | Not built. The identity key would have the same problem. |
| Every node restarts when it takes the edition | A blackout that the keeper causes. |
| **Both keys are listed, and each node starts anew at a random moment** | Chosen. The switch runs the ordinary recovery. |

In TLS a node shows the **old** key while that is listed. With the new one, a node that was down during the edition would know none of its peers, and could not learn why.
An auditor pledges nothing between the edition and its switch: holders file a pledge under the listed key, and would then refuse the new key's first.

**Wrong guesses.**

- *15 s is spread enough.* With 72 nodes on three cores, starts took seconds and the busiest honest relay lost a lease. Each of the two editions also ended every connection at once.
  The spread became a second for each node of the role, and [then 0.4 s](bugs/k158-dead-key.md). Connections outlive the first edition, and end over 30 s after the second. These were not measured apart.
- *It is enough that custodians merge an owner's accounts when the new key calls.* The simulation passed, since its restarts are crashes. On real processes 2 of 21 relays lapsed as the overlap ended.
  A clean stop takes two minutes' leave, and the next life does not know a far custodian, which therefore sent no reminder. It now does (`TestAFarCustodianDoesNotInheritFromARelayThatOnlyChangedItsKey`).

Still open: [proofs at relays end with their auditor's key](bugs/st1-void-stamps.md).

## Removing many

`sign` takes the worst quorum among the relays that a removed owner would ask, and wants as much left as a zone's loss leaves. That admits one of three zones, at seven sizes from 6 to 1,000 relays.
It does not admit just any third: among 60, four neighbours are too many. Wider quorums would cost every hand-in.

So a node may be **leaving**: off the ring and shards, but still a peer. That needed little, since a removed relay already kept its place, and previous holders are already pulled from. Two things failed first.
A leaving relay said ready before its parcels had left other leaving relays, and forks were lost with them. And when all auditors left, they never heard of it, since they follow only each other. Relays now tell them.

## On real processes

Three shared cores of an AMD EPYC, on a busy machine, with stores in memory. One run each, at 30 hand-ins a second and with one liar. Every head ended at three auditors and three honest relays.

| Scenario, cut to 21 relays and 6 auditors | Forks | Median | Worst | Acknowledged in 2 s |
|---|---|---|---|---|
| `zone-lost` | 61 | 4.6 s | 13.0 s | 99.3% |
| `zone-replaced` | 61 | 4.9 s | 11.3 s | 100% |
| `all-rekeyed` | 70 | 3.8 s | 9.4 s | 100% |

**The full size did not pass there.** 72 nodes take all three cores at that load, and crowds form slowly. `zone-lost` and `auditor-joins` lost nothing, but their worst forks took 40 and 43 s.
The joiner moved 1.14 even shares. `all-rekeyed` ran twice, and had not drained two minutes after the second edition: restarted auditors stayed unready.

Scenarios were changed after they failed, all before CI used them. The first and the last change are [undone](zones-at-size.md):

- The small ones went from 150 hand-ins a second to 50, and to 35 for two cores. At 150, `large-editions` had a worst fork of 4 s before the one store, and of 80 s with it.
  The cores were full, and the new auditor took over two minutes for 7,700 heads. By reading, busy shards always differ, and cost two round trips for each peer. That is not fixed here.
- `ack_share` is 0.97 while a zone is lost. The rig's clients know four relays, and 1.2% of the hand-ins failed, which is about the share that has all four in one zone.
- `all-rekeyed` got longer with the wider spread.

`BenchmarkRefill`, with 300,000 proven heads: forks after 0.08 s, 16,300 heads a second, and a worst exposure of 0.9 s. The auditor took 8,100 heads for each second of a core, and one core alone checks 17,300.
A first run with 500,000 gave only 5,200 a second. It had not waited for the relays to take their own part of the heads.
