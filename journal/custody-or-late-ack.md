# Sealed custody, or an acknowledgement after the mix

**Problem.** A head must survive its relay once it is acknowledged, and no other relay may read it before its crowd.
Custody meets both with parcels, shares, leases and heirs, in about 2,300 lines. A relay could instead say nothing until
the head has passed the mix and is settled. That needs one small loop, and no copy of a pending head ever exists.

**Method.** We built the late acknowledgement in 7b7cf98. Its parent, 726ca7e, is the same code with custody. Both have
the study:

    go test ./internal/sim -run AcknowledgementStudy -timeout 25m -v -study-rate 11000    # and 460

It runs the real relays and auditors in simulated time: 400 honest relays, 8 auditors, one log, Zipf(1) traffic, 80 ms
for every round trip, and no time for CPU or disk. Within 10 s it hands in 100 forks at relays drawn by popularity, and
100 at relays drawn evenly. Each cell is one run. We did not run the late side on real processes: its wait is the mix's
timers, which the simulation has.

| | custody, 11,000/s | late, 11,000/s | custody, 460/s | late, 460/s |
|---|---|---|---|---|
| acknowledgement, by popularity: median, worst | 0.08 s, 0.08 s | 1.65 s, 3.25 s | 0.08 s, 0.08 s | 14 s, 67 s |
| acknowledgement, any relay: median, worst | 0.08 s, 0.08 s | 1.90 s, 3.35 s | 0.08 s, 0.08 s | 20 s, 61 s |
| acknowledged within 2 s, of 200 | 200 | 140 | 200 | 20 |
| held by every auditor, by popularity: median, worst | 1.45 s, 3.75 s | 1.35 s, 3.15 s | 12 s, 63 s | 14 s, 67 s |
| held by every auditor, any relay: median, worst | 1.70 s, 3.15 s | 1.60 s, 3.15 s | 18 s, 80 s | 20 s, 61 s |

Then 20 relays get 100 more forks within 10 s, and are lost for good at the end of those. No victim tries again.

| | custody, 11,000/s | late, 11,000/s | custody, 460/s | late, 460/s |
|---|---|---|---|---|
| acknowledged | 100 | 83 | 100 | 3 |
| acknowledged and lost | 0 | 0 | 0 | 0 |
| lost before an acknowledgement | 0 | 13 | 0 | 96 |
| worst time to every auditor, of those not lost | 64 s | 3.2 s | 109 s | 8 s |

Exposure is the same within the scatter of one run, since custody works beside the mix and not in front of it. Neither
side loses an acknowledged head. The late side has one advantage that the table hides: a victim who is still waiting sees
the connection break and goes to another relay at once, where an acknowledged head waits out the lease.

**What colluders can read** before a head's crowd. These figures are calculated, for 20 colluders placed at random.

| | custody | late |
|---|---|---|
| heads handed to a colluder | all | all |
| honest relays with 3 colluders among their 8 custodians, whose every parcel can be opened | 2.0 of 380 on average | none |
| a dead relay's pending heads | its 3 heirs read them; one is a colluder 14% of the time | none |
| when new heads arrive, and roughly how many | 8 custodians see it | nobody |

**Choice.** Custody. The late side is simpler and more private, but at 460/s a client has to hold a connection for 20 s,
and often for more than a minute, and with no crowd it is never answered. A browser or a front proxy gives up before
that. A CT client that sends its heads once and does not keep them would lose nearly all that a dying relay holds. At
11,000/s the late side still answers 30% of new heads after more than 2 s.

It would also need a defence that we did not build. A head that is already pending is further on its way, and so is
acknowledged sooner than one never seen. A log could find its victim's relay by timing that.
