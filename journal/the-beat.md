# Heads come down on a beat

## The problem

An idle relay took 1% of a core and an auditor 2.6%, so 480 nodes spent six cores before the first client. Figures are from one run each, on three cores of a
busy 32-core machine, with the rig's 14 logs, which make 1.4 public heads a second. Counts are from the simulation, by method, for one node and second.

The guess was signatures. `perf` gave them 3% of a relay. The scheduler and the runtime's monitor thread had 41%, and no function of ours had 7%.
So the work was to wake less often.

## What each change gains

| Change | Counted | Before | After | Network |
|---|---|---|---|---|
| Blocks with only heads wait for a beat of 2 s, and at a relay's second auditor for three | a relay's polls | 2.4 | 0.67 | 60+12 |
| Heads and their blocks share the settler's sync | a relay's syncs for the feed | 2.1 | 0.5 | 60+12 |
| Neighbours are asked once a beat, and a spare only after a miss | a relay's `feed.holds` | 2.4 | 1.5 | 30+6 |
| Auditors cosign together every 4 s, and relays ask 0.5 s later | a relay's calls for cosignatures | 2.2 | 1.2 | 60+12 |
| | an auditor's `pledge.put`, of 10 KB | 4.1 | 2.25 | 60+12 |
| A full pollen is verified only once some client has wanted one | a relay's signature checks (calculated) | 2.8 | 0 | any |
| No notice clears a head that relays have | an auditor's polls | 6.6 | 3.7 | 60+12 |
| A poll that finds nothing new wakes no follower | an auditor's timers, for each relay | 1.15 | 0.5 | 60+12 |
| Short tours while the missing auditors seem dead | a node's visits, each with a handshake (calculated) | 4 | 0.2 | 400+80 |
| Authors bring their blocks, so polls can rest among more than 16 auditors | an auditor's polls of silent auditors (calculated) | 15.8 | 5.3 | 400+80 |

Timers that wake together were not measured alone. The notices were a surprise. Each polled head is open for a moment at the auditors that have yet to poll, and
its lead then cleared it. Nobody drops such a head, but the notice kept the Unresolved lane of most auditors polled for ever.

As processes, 40 relays and 12 auditors at one hand-in a second, with the rig's own questions included:

| Commit | Relay: ms of CPU a second | Switches | Frames | Syncs | Auditor: ms | Switches |
|---|---|---|---|---|---|---|
| 94fe855 | 10.4 | 173 | 31 | 7.6 | 26.4 | 278 |
| b8f6e07, the first five changes | 7.7 and 8.8 | 133 | 25 | 5.7 | 18.1 and 21.5 | 183 |
| 9bd92ef, all, with those of custody, the mix and the transport | 5.2 | 75 | 20 | 2.9 | 15.2 | 152 |

## Trade-offs

**Settling.** With the beat, the newest settled head of the busiest log is 1.4 s old on average, against 0.6 s. By calculation that sends 3% more of the hand-ins through
custody, which at 11,000 a second costs more than the beat saves. A beat of 1 s for all would give back half the gain. So only a relay above 50 hand-ins a second
follows on a beat of 0.25 s. Its neighbours would still wait for theirs, so it gives them the blocks. The threshold counts visits, never heads.

**Pollen.** Half the pledges should have made it older. It did not, since two random phases went: 4.7 s behind the log before, and 4.6 to 4.9 after.
Relays learn of a cosignature within 4 s, where it was 2. The first client to want a full pollen in a relay's life waits for its checks.

**Missing auditors.** With rests, only a third of the polls are open when a link goes silent. To make up for that, a poll that ended in silence counts as missing after
1.7 s more, not 5, and any change in who is missing ends all rests. By calculation the first report comes 3.3 s sooner. Among more than 32 auditors, one that is
cut off knows that it misses most others up to 1.7 s later, and all others up to 6.7 s later.

## Not built

| Option | Why |
|---|---|
| One message for blocks, tips and cosignatures | Tips come at their auditor's poll and decide which heads go first, so they should not wait for the beat. Cosignatures come from four auditors. |
| Streams between auditors, with no polls | Polls are how an auditor knows that it is level, and how the roll stays within 22 s. Beyond 48 auditors, each further one still adds 0.13 calls a second. |
| A neighbour's question counts as its answer | It would halve `feed.holds`, but with zones or a wrong clock each head would need a second round. |

## What failed

A relay told its auditors of a new directory only when a held poll ended. A test passed by the luck of that phase, and failed once the hold had another. It now tells them at once.

The first short tour made one visit in 5 s, which among 11 nodes was slower than the whole tour: up to 30 s to find an auditor behind two relays. Its lap now takes no longer than the whole one.

## A large network's start

480 nodes did not become ready within 100 s on 11 cores, and took 35 to 45 s on 32. Among 240, a relay spent 25% on handshakes at the start, and still toured once all were ready.
Any one report started every node's tour. By reading, rests made such reports likelier: a resting poll counts as silence, so one failed call is enough. Three changes followed:

- A tour needs an auditor to miss, or be missed by, an eighth of the auditors and at least three. Being missed by half of those that some author reaches also does.
- A new disk makes no lap of over 100 nodes in its first minute.
- An auditor with a new key asks the relays for its cosignatures twelve at a time.

The first version had only the rule of half, and waited out a rest before it heeded a failed call. With one auditor cut off from 33 others, on three cores near saturation,
its worst fork took 21.7 s, against 3.9 before. So a failed call still counts during a rest. The next version took 7.9 s; the last ran only in simulation.
There, in 24 runs each, that auditor got a fork after a median of 7.8 s and at worst 14 s. Without the rule it was 8.4 and 16.4 s, and at 94fe855 10.3 and 18.4 s.

Their gain is not shown. With that first version, 140 nodes on three cores were ready after 54 s before, 73 s with the first two, and 50 s with all three, one run each and with other changes between.
In the last, tours and polls made 1,800 of 25,000 dials. Pledges made 6,200, custody 7,600, the feed's pings 3,600, greetings 2,600 and the pollen 2,300.

In `TestANodesLoadGrowsFarSlowerThanTheNetwork`, from 50 to 400 relays, a relay goes from 18 to 24 calls a second and an auditor from 35 to 41. That was from 48 to 75.

## When clients come

`TestAHandInAt480NodesStaysUnderItsCeilings` rose from 0.12 syncs a mature hand-in to 0.16, over its ceiling of 0.15. The store's segments and custody's renewals were suspected, and a count by caller cleared both.
The network had become ready seven seconds later, so the test's three seconds fell on other beats. They now held one of custody's epochs, and the load began just after a quiet relay's beat of 2 s.

That showed a fault. A relay's poll was held for the beat that it had asked for while quiet. So for up to 2 s of a surge it lacked the newest heads, and sealed them. It now gives that poll up and asks again.

| Syncs for 33,000 hand-ins, one run each | 3be3f6cb | Before | After |
|---|---|---|---|
| Custody, of which an epoch is 400 | 963 | 2,272 | 1,318 |
| Feeds | 1,496 | 1,443 | 1,415 |
| Pledges and cosigning | 880 | 880 | 880 |
| Mirrors | 655 | 785 | 785 |
| The store | 17 | 22 | 24 |
| All, for a hand-in | 0.122 | 0.164 | 0.134 |

The auditor is not told, and holds the first poll for up to 6 s more. That takes one of the relay's four calls there, or two if its load rises twice.

## What is left

A relay's profile is flat: 36% waking, 13% frames, and about 6% each for the pollen, the mirrors and the feed. An auditor stays at three times the goal of 0.5%.
It has 24% in waking, 21% in frames, 8% in polling logs, and over a tenth in the rig's questions.
