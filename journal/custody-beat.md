# Custody: parcels on a beat

## The problem

With 60 relays and 2,000 hand-ins a second, the median relay gets 14. So nearly each had a parcel of its own, at 16 frames and 9 syncs.
The budget was 3 frames, 0.5 syncs and 0.35 ms a hand-in.

## Measuring

`go test ./internal/relay/custody -run - -bench Network -benchtime 1x` runs 60 one-core processes that do only custody, over TLS and on one disk.
Its CPU includes waking for each client. The 32-core AMD EPYC VM had a load average of 40 to 380, so trust the counts more than the times.

| Three runs in turn, on 11 cores | CPU, ms | Frames | Syncs | Disk, KB | p50, ms | p99, ms |
|---|---|---|---|---|---|---|
| 94fe855 | 4.43, 3.91, 3.85 | 15.0 to 15.6 | 6.8 to 7.8 | 68 to 72 | 4 to 7 | 14 to 33 |
| A beat of 250 ms, parcels still in the store | 0.58, 0.76, 0.57 | 1.8 to 2.1 | 0.21 to 0.44 | 10 to 13 | 106 to 109 | 264 to 265 |

The price is 100 ms more for the median acknowledgement. The mix gets a head before it is sealed, so exposure does not wait for the beat.

| Beat, single runs on three cores | CPU, ms | Frames | Syncs | p50, ms |
|---|---|---|---|---|
| 125 ms | 0.94 | 3.16 | 0.48 | 107 |
| 200 ms | 0.86 | 2.33 | 0.33 | 148 |
| **250 ms** | 0.71 | 2.01 | 0.30 | 148 |
| The same with [files](custody-files.md) | 0.64 | 1.97 | 0.27 | 143 |
| That at 11,000 a second | 0.22 to 0.25 | 0.6 | 0.16 | 93 to 135 |

Two parts were calculated and not measured apart. Sending to six custodians, and to the two spares only if one is late, saves a quarter of a parcel's frames.
It leaves a client's parcel with the copies that the rule asks for and no more, until an epoch seals it again. Without beats that relays share, syncs would be 0.8.

**The CPU goal is missed at 2,000 a second.** The profile explains 0.41 ms of 0.66: system calls a third, the scheduler a sixth, and the rest spread thin.
Go's monitor thread, which no profile shows, took a fifth of two sampled processes.

## When not to wait

| Rule | Result |
|---|---|
| Wait whenever the rate is high | Not built: two clients in a closed loop would fall to 8 hand-ins a second |
| Count an arrival soon after an answer as the same client | Not built: at a high rate, every arrival is one |
| **Wait, give up after the silence of twelve arrivals, and try ever more seldom** | Chosen |

On the simulated clock, 1 to 64 clients in a closed loop keep 95% of their rate or more after six seconds. Two that think for 20 ms lose a third for the first two seconds of trying.
One real run had twice the syncs. I guessed that short stalls make the relay give up too long, and built a stricter test of silence.
It gave 212 parcels against 211, and was dropped. The cause is not known.

## Idle relays

Epochs and renewals now fall on multiples of the clock, and an epoch's parcel or share stands in for every other renewal.
An idle relay went from 14.8 frames, 3.0 syncs and 7.3 ms a second to 9.7, 0.5 and 3.3 to 3.9. That is still most of an idle node's goal.
Reaching ten key holders every 3 s takes 6.7 frames, and more in larger networks. Fewer renewals would either delay the heirs or show them the heads after a shorter pause.

That change first dropped the link to a far custodian between two of its greetings, which kept it unready for 18 s. `TestACustodianThatItsOwnerNoLongerUsesIsSoonReady` covers it.

## A busy relay

In `costbench -rows new`, custody's part of the relay's profile fell from 13% to 9%. The relay took 4,983 heads a second against etcd's 4,467 puts, in one run on the loaded machine. Twice etcd is missed.
On the simulated clock with 40 relays, the default disk budget carried 8 MB of heads a second and refused an eighth of 12 MB. Eight times the budget carried 32 MB.

## A long backlog

A start or a lost custodian brought all heads into memory. An epoch now sends each parcel as it fills, and a resting head moves as bytes, with no signature check.
A start lets each parcel's heads rest as soon as the mix has them. `TestALongBacklogIsNeverInMemoryAtOnce` found all 600 heads in memory before, in each of its four cases.
A resting head still takes 48 bytes, and about 140 while it moves (calculated). This was not measured on real processes.
