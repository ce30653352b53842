# Custody: how long to gather heads for a parcel

## The problem

A parcel costs eight peer calls and a sync whether it holds one head or a hundred. Sending at once is best for one client, and
worst for a busy core.

## Options

Both send the first head after a quiet spell at once, and never wait for earlier parcels, so that distant custodians do not
limit the rate.

| pause after each parcel | commit | heads/s, saturated | heads a parcel | p99 at 1,000 heads/s |
|---|---|---|---|---|
| fixed, 1.5 ms | a2f87dc | 3,495; 3,395; 3,054 | 6 to 7 | 66; 66; 74 ms |
| 1.5 ms, plus 50 µs a head and 1 ms a parcel in flight, up to 10 ms | 4c072ea | 11,984; 9,006; 7,518 | 52 to 93 | 11; 14; 12 ms |

These are three interleaved runs of `go test ./internal/custody -run - -bench 'Seal/relays=40' -cpu 1 -benchtime 3s`, on a
32-core AMD EPYC machine that was overloaded with other work (load average 37 to 104). The ratio is the finding; the rates are low.

The growing pause was kept. With the fixed one, the saturated core spent its time on parcels and gathered only six heads for each.

## What else the measurements showed

The first benchmark ran the custodians in the owner's process, so on one core it measured nine relays' work. They are now
processes of their own. In a profile of the owner alone, verifying signatures took 70% of the samples and writing to the
custodians 7%, so more batching has little left to gain. It was not tried.

## Later: the pause overslept

At 500 heads a second, one every 2 ms, a pause of 1.5 ms should never have delayed a head. Timers in the real relay showed that
a median head waited about 2 ms for it, of 3.1 ms in all. We think that the cause is Go's network poll, which sleeps in whole
milliseconds. Since 4ef9439, up to 4 ms of idle time counts towards the pause. The median for sealing fell to 1.3 ms, in four
runs on a shared machine. The p99 did not clearly change.

When a head came to cost about 50 µs, the pause of 50 µs a head left a saturated relay idle for up to a fifth of the time. With
15 µs (c5d2eb0), `costbench -rows new` was faster in seven of eight alternating pairs on a shared machine: 14,300 to 16,500 heads a
second against 10,900 to 14,600, at one head a hand-in. With eight custodians, the benchmark above gave 20,200 to 23,300 against
21,800 to 23,300, so a large network may gain nothing, or lose a little.

## When everybody is slow

With 480 nodes on one overloaded machine, each parcel took its custodians for dead after 300 ms and walked on. That opened connections
all round the ring, whose handshakes took 12 of 32 cores. Silence now counts only if another custodian has answered and the wait is
four usual delays, and slow custodians get fewer parcels (7ff291c). In a simulated network with syncs of 800 ms, 500 heads went from
503 parcels at 40 custodians to 101 at 10. The price: when all usual custodians fall silent at once, walking on starts 300 ms later.

The usual delay was first the median of the last 16 answers. A custodian that resumed after a pause gave all 16 at once, and held up
sealing for 90 ms. Now each share has one place in the median (0b3956a).

## A saturated core

While many heads wait for their checks, a parcel now gathers for up to 10 ms. [The fourth round on new heads](new-heads-on-one-core.md#the-fourth-round) has the options and their rates.

Steady traffic now waits for [a beat](custody-beat.md).
