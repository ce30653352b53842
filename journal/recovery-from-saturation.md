# Why a saturated network did not recover

One run of `full-random-faults` [stayed saturated to its end](one-machine.md#a-slower-host-or-slower-code), and the busiest relay never
answered again. With the same seed the next run passed, since the host was faster that hour. Giving the 480 nodes 24 cores in place of 32 made it fail every time.

The profile was flat, and told little. What helped was a dump of the stuck relay's goroutines, and throwaway counters of calls, dials and errors for each method.

## What was found

No node was stuck. An auditor spent about a seventh of its time on taking entries, and most of the rest on work that grew the further it fell behind.

| Loop | How it showed | Change |
|---|---|---|
| A restarted relay fetched the last 4,096 entries before it answered, and the replay had filled them with old ones. Its slow calls then counted as failed peers, so every visit began another catch-up. | Over 20 catch-ups at once in one relay. | It leaves old entries for later, unless its disk is blank. |
| Custody learned its usual delay from successes only. Once every parcel timed out, nothing slowed them. | 15,000 stores a second, over half of all calls, and up to two thirds of them failed. | A timeout counts as the delay. Scouts wait for two usual delays. |
| Visits start by the clock, and cost more the more two feeds differ. | Lists of 70 to 200 MB a second. With handshakes, about a third of the machine. | A node whose timer is late tours at a quarter of the pace. |
| A link waited for the sync of whatever a poll had just brought, and old links pass one at a time. | An auditor took about 5 links a second, of 4,000. | It waits only if it leads past the tip that shows. |
| The pacer offered the core every 0.5 ms, and a neighbour took it for a whole slice. | Beside one busy loop, paced work got 15% of the core. | It stops offering for 15 times as long as it lost. Now 48%. |
| A visit's connection closed after 0.5 s unused, and a slow visitor made it again. | 500 of 2,500 handshakes a second. | The limit follows the time that the handshake took. |
| After a start, every key of every visit was looked up on disk. | Inferred from reads of the store under visits. | The last 8,192 keys are loaded at the start. |

The test of a slow network should have caught the second. It counted the parcels that were sealed, and with syncs of 2 s none are. Counting the failed ones too, 500 heads took 501 parcels, and now take 91.

## Runs

All on 24 cores, one run each, with other work on the remaining 8. So they show directions, and do not rank the changes.

| Seed 1503028 | Acknowledged | Their median and p99 | Not answering 60 s after a fault | Worst fork |
|---|---|---|---|---|
| 70aa481 | 97.9% | 9.3 and 40 s | 25 of 444 | not all out |
| only longer slices for the pacer, up to 20 ms | 99.3% | 5.1 and 34 s | 23 of 444 | not all out |
| the first, second, fifth and sixth changes | 97.2% | 9.6 and 43 s | 17 of 433 | not all out |
| and the seventh, and a step left out for each tick over 15 ms late | all but 21 | 0.6 and 21 s | 3 of 454 | 146 s |
| **all** (c3013c1) | all | 0.25 and 14 s | 1 of 458 | 80 s |

| Seed 2022158, not used while tuning | Acknowledged | Their median and p99 | Not answering | Worst fork |
|---|---|---|---|---|
| 70aa481 | 38% | 66 and 160 s | 232 of 484 | not all out |
| 70b0bae | 99.8% | 2.0 and 33 s | 1 of 769 | 163 s |

The two that remain are auditors that came back with an old or empty disk, after 81 and 66 s or more. Each has about 9,000 entries to verify, on a twelfth of a core.
The 163 s are the observer's: by their own logs all auditors had those forks about 100 s sooner. The last two rows also differ in faster Ed25519 checks.

On all 32 cores both seeds then passed, once each (a526538). There was no control on the old code, so a faster host may explain part of that.

### Without faults

Three runs of `full-hourly` on a quiet VM then gave worst forks of 12.3, 8.4 and 9.9 s, where the same seeds had given 8.0, 7.2 and 6.0. We suspected the pacer's change,
which gives relays more of a shared core and so auditors less. Run in turn, neither that nor the rest was a loss. The host withheld 49 and 50 s in the old code's first two runs, and 2 to 13 s in the others.

| Seeds 21 to 23 | Worst fork, s | Median fork, s | Hand-ins retried |
|---|---|---|---|
| 70aa481 | 11.6, 7.9, 7.4 | 4.0, 3.9, 3.1 | 21,297, 10,980, 3,606 |
| **f0f280a** | 7.0, 6.3, 6.2 | 2.8, 2.4, 2.9 | 1,548, 758, 25 |
| the same, but always offering the core | 6.7, 8.3, 7.5 | 2.9, 2.2, 2.6 | 1,481, 122, 2,244 |

## Wrong guesses

- **The disk.** `vmstat` showed 450 tasks blocked. But a sync from another program took 1 ms, and the disk's queue was 3 deep. We take them for threads that were back from a sync and waiting for a core.
- **Checking signatures while not ready.** The stuck relay had 660 hand-ins waiting for their checks, but that was 1.5% of the machine. It stays, since a fork has to get out.
- **That the first fixes would be enough.** They halved the stores and left the machine as full as before. The visits took what was freed.

## Options for the tour

| Option | Outcome |
|---|---|
| A bound on visits under way | Not built: 20 liars could stall and hold every place. |
| Leaving old keys out of visits | Not built: an old fork on the only honest path would wait another tour, or for ever. With a core for each node they cost about 2 s for each flood. |
| Leaving out a step for each late tick | Only a third of the ticks were late, so the tour hardly slowed. |
| **A quarter of the pace for 16 s after a tick over 25 ms late** | Kept. Go runs timers before other goroutines, so we expect no flood at a node to cause that, only a machine that lacks cores. |

The price is the rule that a node tries all others within 4 minutes. As first built a tour could take 13, and the independent check pointed out that one hop would then break promise 2.
Now two steps make up for each rest, and at most a tour's steps are owed. So the quarter pace lasts 150 s, and no tour takes over 380 s. The runs above are from before that. One hiccup adds 12 s. Networks of up to 96 nodes make one visit a step, and are never slowed.

Longer slices for the pacer were dropped as well. Each paced goroutine counts the others' slices as its wait, so by calculation more than five would drive each other to the limit, in front of every client.
