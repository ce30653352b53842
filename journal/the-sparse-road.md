# The sparse road

**Problem.** At full size the worst forks took 3 to 5 s to reach any auditor, a head stayed 0.3 s at a home whose log took 7 ms, and forks ahead of their log took 0.7 s longer than others.
The road was tuned for a cold network. In a mature one it never rests, yet nearly every head has a frame to itself.

## The tail is a swallowed offer, and a slow repeat

The rig's liars swallow forks, and a tenth of the ways have a liar. A relay repeats an offer after a second if three trips in four take under 0.75 s, and else waits three times the excess more, and takes one way in place of two.
Two heads a second made a node gather its results into waves. With 80 ms between zones that made the typical trip 0.86 s. So by calculation one swallowed offer cost 2 s, and two cost 4.

Waves save frames only where results share a link. A node now gathers them only while most of its heads come in company.

**Wrong guess:** that a higher count of heads, two for each sender, would do. A spell stretches to 8 s until it has its count, so every node stayed in waves, and nothing changed.

## A head ahead of its log

It waited 0.7 s for its home's poll. Two cures were tried.

- **Give it up once a poll has fallen short.** Not kept. Its code is 98f66cf7. A log gets one extra poll in an interval, and other heads had mostly used that up.
- **Go by the other auditors' polls.** Kept. Their turns are spread evenly, 25 ms apart among 80, and each publishes what it finds. A head that none has reached waits one turn and 0.25 s. With up to four auditors nothing changes.

An honest head that loses this race is public as unresolved until the next poll. That was already so behind a stale cache.

## Gains

The time until the first auditor holds a fork, in the simulation, with 80 ms round trips between all nodes, 24 auditors, 5% liars who swallow everything, and 200 to 250 old heads a second.
A row is one run unless it says so, with 100 forks of each shape. The tails rest on a few forks, and differ by 0.4 s between runs of the same code.

| Relays | Code | Old: half, 97%, last | Ahead of the log: half, 97%, last | The road's frames |
|---|---|---|---|---|
| 40 | before | 0.74, 1.90, 2.36 s | 1.44, 2.40, 3.02 s | 33,800 |
| | before, again | 0.74, 1.76, 2.22 | 1.44, 2.78, 3.02 | 34,000 |
| | a higher count | 0.74, 1.90, 2.52 | 1.46, 2.42, 2.74 | 34,000 |
| | that, and a poll that falls short | 0.72, 1.58, 2.14 | 1.28, 1.76, 2.28 | 34,000 |
| | waves only in company, and a poll that falls short | 0.74, 1.78, 1.84 | 1.30, 2.22, 2.46 | 35,900 |
| | the same, again | 0.72, 1.76, 1.88 | 1.30, 2.34, 2.54 | 35,500 |
| | waves only in company, and others' polls: the range of eight runs | 0.70-0.74, 1.04-1.80, 1.66-2.12 | 1.00-1.04, 1.92-2.14, 2.04-2.32 | not counted |
| 132, in two rows | before | 0.86, 2.64, 2.72 | 1.54, 3.14, 3.42 | 58,900 |
| | waves only in company, and others' polls | 0.84, 2.30, 2.80 | 1.12, 2.22, 2.36 | 58,100 |

Old forks show the waves' part alone, and it is small at these sizes, where trips are shorter. The medians ahead of the log show the polls' part alone.

At full size, with the replays gone too, a head stayed 0.15 s at its home in place of 0.31, and the typical trip took 0.61 s in place of 0.89. Of 278 forks, half were out in 1.2 s and the last in 3.3 s, against 1.7 and 5.9.
Those are one run each of `beyond-peak` and `ramp-peak`, which differ in their loads. The three slowest forks had each been swallowed once, and repeated 1 to 2 s later. A quiet relay's few trips include the opening of their links, which probably explains the 2 s.

## Marks

Each new old head is counted by up to six auditors, and its home called them twice a second. Among 80 auditors that is several calls for each head. Marks now wait half a second for each eight auditors, unless they are many.
A tagging log's past hour is thus reported up to 5 s later at full size. Marks took 440 calls a second there; they were not counted before.

## Handing records back

After an overload, two relays that had each stood in for the other woke each other's link every 50 ms ([slow is not gone](slow-is-not-gone.md)). Such a wake-up now waits for a second after the last visit.
With `-surge-on long-slices -surge 2x60,0.67x40`, one run each, in the last 40 s:

| | Before | After |
|---|---|---|
| Pulls' frames at a relay each second; their share of its CPU | 149; 21% | 59; 8% |
| Greetings' | 115; 8% | under 3% |
| Frames of all nodes for a hand-in; CPU | 70; 8.7 ms | 49; 7.7 ms |

## What an auditor still spends

In that run an auditor took 11% of a core, at every load. Three auditors' profiles are flat, and the heads' own functions are under a fifth.

| Part | Share, or calls a second from all auditors | Why it stays |
|---|---|---|
| `/v1/status` | 11% | The rig's observer asks for it. |
| Look-ups, which ask every auditor | 1,400 calls | The checker makes them: 8,300 in `mature`. Asking only the homes would miss the heads that stand-ins have. |
| Bringing blocks to the other auditors; polling for them | 1,400 and 1,500 calls; taking blocks is 5% | That is 18 blocks a second, for 1.3 new heads and one fork. By reading, several auditors publish each new head, since their turns are closer than a block's way. Letting every fourth publish first would save about 0.6 of a core by calculation, and bring young heads down 40 ms later. It was not built. |
| Rounds | 800 calls, and 1,800 from relays | Fewer rounds delay every fork. |
| The review of open heads | 4% | |
