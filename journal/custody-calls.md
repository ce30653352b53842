# Custody: fewer calls and syncs

**Problem.** At full size a cold hand-in took 15 frames, where the goal is 6, and the network spent 26 cores whatever its load. Custody was suspected of much of both.
The plan was an append-only queue that the backlog points into. The counts came first, and they changed the plan.

## The counts

`TREEPOLLEN_LONG=1 go test ./internal/relay/custody -run FourHundredRelaysStays -v` simulates custody alone: 400 relays in three zones, 80 ms apart, with Zipf's traffic.
Mature is 200 sealed hand-ins a second, and cold 11,000. Figures are for one relay and second, from one run each. Two runs of the first row differed by 1%.

| Each row adds to the last | Idle: frames, syncs | Mature | Cold | Cold seals: half, 99% |
|---|---|---|---|---|
| 36282396, before | 15.3, 0.6 | 21.1, 3.5 | 68.2, 11.6 | 146, 336 ms |
| Shares and parcels carry the renewals | 9.7, 0.8 | 15.3, 3.6 | 62.6, 11.7 | 146, 336 ms |
| **A custodian waits for its far owners** | **9.6, 0.8** | **15.3, 3.5** | **62.4, 7.8** | **142, 332 ms** |
| And a beat of 500 ms at quiet relays (90b4a666), taken out again | 9.6, 0.7 | 14.9, 3.4 | 45.4, 6.2 | 149, 568 ms |

Before, an idle relay's frames were 6.2 for renewals, 6.0 for shares, 2.7 for epochs' parcels and 0.4 for dummies. A cold one's had 53 more, for clients' parcels: 1.9 frames a hand-in.
Sealing again cost next to nothing, since receipts come before an epoch looks at a parcel. So the cost is a call to seven or eight custodians in every beat, at relays with a hand-in or two in it.

## What each change does

**Renewals ride.** An epoch was 6 s, with 44 calls. The key now changes halfway between two epochs of 8 s, so a share or a parcel leaves whenever a renewal is due, and takes it along: 36 calls.
A renewal that gets no answer that way in 0.8 s is sent by itself, so no lease hangs on a disk. The price is a renewal every 4 s, not 3: heirs have the heads 10.0 to 13.3 s after a crash, where it was 11.7 to 14.3.

**One sync a beat.** Parcels from the next zone came 40 ms after those from the same one, and missed their sync. A custodian now waits as long as its farthest owner lately took.
An owner needs far custodians anyway, so no seal is slower. Going by the relay's own round trips was rejected on paper: they include the wait, which would feed on itself.

**Buffers.** A custodian copied each parcel into three new buffers. In `BenchmarkShelf`, which has two of them, a sync of 20 KB went from 44,362 bytes allocated to 1,005.

**A failed seal makes a spare.** Its client takes the head to up to three more relays, and each put it ahead of acknowledged heads. Tests show the order. No gain was measured under load.

**A first late answer is no loss.** After the renewals changed, the test of slow custodians had each head resealed 4.2 times, not 2.0. One renewal that took over 5 s made a custodian gone,
and the old code had passed by the luck of its phase. Now that takes 9 s of silence, and the test gives 2.1. A silent custodian is noticed within 15 s, not 10.
With 400 relays that are slow in turn (`-run ANetworkSends -slow-relays 400`), heads were resealed 5.5 times before, and 2.9 with all changes and the 500 ms beat.

## On real processes

`BenchmarkNetwork` has 60 relays that do only custody, here on four cores of a shared machine. Old and new ran in turn, on the same transport and store.

| | ms of CPU, before | After | Frames | Syncs |
|---|---|---|---|---|
| An idle relay's second | 1.54, 1.76, 1.54 | 1.57, 1.60, 1.44 | 9.6 to 9.8, then 5.5 | 0.66 to 0.85, then 0.93 to 0.98 |
| A hand-in, at 2,000 a second | 0.83, 0.64, 0.57 | 0.52, 0.62, 0.53 | 1.92 to 2.14, then 1.81 to 1.86 | 0.24 to 0.32, then 0.20 to 0.22 |
| The same, partly beside other tests | 0.56, 0.48, 0.58 | 0.51, 0.50, 0.61 | 1.92 to 2.00, then 1.82 to 2.00 | 0.26 to 0.29, then 0.20 to 0.21 |
| The same with the 500 ms beat | 0.59, 0.54, 0.53 | 0.50, 0.48, 0.43 | 1.92 to 2.04, then 1.32 to 1.37 | 0.25 to 0.26, then 0.20 |

**So without the slow beat, no gain in CPU is shown.** An idle relay probably pays for waking and syncing, which it does no less often. At 1.5 ms a second, 400 of them take 0.6 of those 26 cores (calculated).
A first comparison showed idle CPU falling from 3.1 ms to 1.3. That came from other changes in between, such as to the store's timer.

## The slow beat

843b8f47 gave every relay with under 32 hand-ins a second a beat of 500 ms, and fab3003c only those with far or busy custodians. At full size, in one run each and with other changes between,
`custody.store` fell from 11,600 calls a second to 8,300. But 99.1% of hand-ins were acknowledged within a second, against 99.8%, and the goal is 99.9%. It was taken out.

## Not built

| Option | Why not |
|---|---|
| An append-only queue, freed from its front | It saves resealing, and heads are sent only 1.10 to 1.15 times. A parcel that stays shows its custodians that a head waits, and sparse ones would still need compacting. |
| The backlog points into parcels | A head enters the backlog before it is sealed, and spares have no parcel. So its own disk records would stay, beside a second way. |
| An idle owner has no key and no lease | Custodians would see when a head waits, and a log could time that against its tag. At the target's rate the median relay seals every few seconds anyway. |
| Key holders are renewed only by new keys | It saves 2.5 frames. A lying custodian could then get the shares after 4 s of silence, not 8. |
| A parcel passes over a custodian of its own zone | With three zones it asks seven to have six. That would save an eighth of the calls, but leave no slack and lengthen the tail. |

## What stands in the way

Six copies in each beat are 12 frames, and most relays have too few hand-ins to share them. Fewer need a longer wait, or custodians that pass parcels on and sign for them.
The package did not shrink. Most of it handles faults that one test each shows: heirs that are crowded, owners that are walled in or on a slow link, small networks and changed keys. A queue would replace none of those.
