# K89: the busiest relays bore the whole of a shortage

**Problem.** Senders took equal turns. With a road that carries three quarters of 20 relays' heads, 16% of a minute's 17,256 heads had no receipt 35 s after it,
nearly all at three relays (`TestACrowdedRoadStarvesNoRelay`, simulated). First in, first out over the whole network would end 24.5 s after it.
The busiest honest relay looks just like a flooding liar, so whatever helps it must be bounded.

**Partly fixed.** Each frame of offers says how long its relay's backlog is, and turns follow that. The busiest relay ends 39 to 45 s behind in place of 67, and 396 to 841 heads are left, so the test stays marked.
A window that made quiet relays wait too passed the test, but let a flood delay everybody. It is in 1ab8f36 and 198e4d7, and [left the tree again](#why-the-window-went-k110).

Each row has the bold changes above it. Figures are heads left after 35 s, over one to eight runs.

| Change | Left | |
|---|---|---|
| None | about 2,800 | |
| **Turns follow the backlog,** from one at the rank that ends the neediest fifth, up to that rank | 292, 324 | Liars that claim the most get under 1.5 times the busiest relay's turns. |
| Half a turn for the quietest | 297, 319 | Not kept. |
| Turns also follow the oldest head's age | 92, 111 against 29, 95 | Not kept. It would also show a carrier where a stalled tag waits. |
| A window of a sixteenth of the backlog whenever trips are slow | 0 to 3; with equal turns, 119 and 190 | Not kept. A liar's flood, or long round trips, would make every head wait 16 trips. |
| That window, sized by how long other relays' heads have waited | 110 to 194 | Not kept. After an outage all have waited long, however free the road is. |
| **That window, sized by the time that others' backlogs would take** | 13 to 37 | |
| **It also binds a relay whose whole backlog is on the road** | 2, 2 | |
| **One round is forgiven in a long line,** where seats collide by chance | 0 to 8 | The busiest relay's stragglers were gone. |
| A sender may make up for three unused rounds | 1 to 12 | Not kept. |
| Turns by the square root of the backlog | 140 to 612 | Not kept. |
| **No repeats while a burst's results are still coming** | 0 to 1 | Repeats fell from about 600 to 480. |
| **A head that is drawn again keeps its place** | 0 | The last is out after 29 to 32.5 s, in 40 runs. |
| All that, without the window | 971 to 1,095 | |

**Wrong guesses.** I tuned weights through five rounds of runs to get rid of a few stragglers. One trace showed their cause: a carrier drew a slow link's first head again,
drew the same link, and put the head at the back, up to 14 times. Longer patience in a shortage saved few repeats, since most came in the first burst.

**The window can feed itself.** If trips take over 2 s for any other reason, a smaller window lowers the pace, and so the window. With trips of 0.5 to 5.5 s and no queue anywhere,
3,998 heads of 7,200 were kept back after a minute. So it bound only while heads queued at the relay's own hop.
Of that, a rule for the usual window is left: it is three times as wide where nothing queues (`TestSlowTripsKeepHeadsBackOnlyWhereHeadsQueue`).

## Why the window went (K110)

A second reader flooded a road of 500 heads a second from 3 of 60 relays, beside an honest load of 60%. The flooders took whatever room honest relays left, and kept trips long, so honest windows shrank further.
I had guarded against false words, and not against relays that ignore the window. Every honest relay was 30 s behind after 50 s, and falling.

| Variant | Outcome |
|---|---|
| No window beside an outsized claim | Cures that run. A liar would claim less. |
| No window while a few senders have most of the traffic | Rejected by reasoning. The three busiest honest relays have 39% of it. |
| **No window; the neediest fifth share a bounded number of turns; a sender that has not used its last turn goes first** | Backlogs level off: 3 s at quiet relays and 31 s at the busiest, in two runs. Equal turns give 2 s and 23 s. |

So turns by backlog cost the busiest relay 8 s under a flood, and save it 25 s in a shortage. `TestFloodingRelaysLeaveTheQuietOnesNoBacklog` (mix) has the flood. Beyond 128 relays, rows still take equal turns at the exits.

## The door

A slow relay let 128 clients wait before it trusted its pace, so that a pause would turn nobody away. It now also goes by the median of the last five times between turns, which one pause does not move.
At 10 ms a turn, 202 of 419 served clients waited over a second, and now none does. The older test's limit is back from 4 s to 1 s.
