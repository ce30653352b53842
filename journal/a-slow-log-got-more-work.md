# A slow log got more work

**Problem.** At full size, cold, and offered 110,000 hand-ins a second, receipts fell from 92,000 a second to 35,000. In three auditors' profiles, 27% of the CPU took in other auditors' entries, mostly unresolved heads, and 3 to 11% reviewed them.
The logs were honest. Homes measured 15 ms for a typical answer and 4.8 s for the slowest 1%. Each head that a home gave up cost 80 checks, writes and dismissals, which made the homes slower still.

## Which rule gave them up

No counter says. The run had 22,900 requests a second that took 241 ms on average, which is 69 open at each auditor. So the lines of busy logs were probably at their bound of 64 questions.
By the time spent on signatures, about 1,100 heads a second went to everyone. The simulation shows three ways, and the run's figures fit all of them:

- An answer takes over 5 s.
- The log stands still for over 2 s, and its whole line goes.
- Heads queue. The newest is asked about first, so the others reach 5 s, though the log would soon have answered all.

## Options

| Option | |
|---|---|
| **While a log keeps up, only its oldest few heads go early, and the rest wait up to a minute** (f66f1d96) | Built, and taken out again: it let a log have its tags shown to more carriers ([K1090](bugs/k1090-stalled-tags-meet-more-carriers.md)). The loop is still open, as K1041. |
| Let the heads within the existing rate go early | Not built. That rate is four a second for each home, so 320 for a log, with a burst of 20,000. A few busy logs would publish as much as before. |
| A longer wait for every log that answers | Not built. A line has 4,096 places, so a log that cannot keep up would hold up the others at 70 heads a second. |
| A longer wait, and still the newest first | Not built. Under lasting load the oldest never get a turn, and a full line gives up nearly as many as the bulks allow. |

In `TestALogThatIsSometimesSlowGetsFewHeadsPublishedAndHidesNoFork`, one home gets 3,000 heads in 20 s. The log never answers about a fork that comes a second before the end. One run before and twenty after, which agree, in simulated time:

| The log | Heads published, before | After | The fork is held, before | After |
|---|---|---|---|---|
| takes 8 s for one answer in twenty | 150 | 20 | 5 s | 11.2 s |
| stands still for 4 s | 270 | 16 | 3 s | 3 s |
| answers 107 a second | 667 | 20 | 5.7 s | 11.4 s |

The first try did not help the second case. A line was forgotten whenever it was empty for a tick, and the log's pace with it.

**The price.** A log that answers briskly and stalls many chosen questions can keep a fork at its home and its relay for a minute, plus the bulks, where it was 5 s. One that stalls only that question gains nothing.
Under lasting overload a line is served oldest first, so an old fork can wait 40 s in it. A full line withholds credit, and so slows the heads of other logs too.

## What an unresolved head costs the others

| Share of an auditor's CPU, in that run at 100 s | |
|---|---|
| Checking it | 12% |
| Dismissing it, which is three reads, a scan and a write | 5.5% |
| Storing it | 4% |
| The review's scans | 3.4% |
| Looking for its rivals | 1.7% |

The scan looked for the links of refused witness calls, which few logs have. It is now made once for each log in a batch (1399ac1c), which by that profile saves 1.5% of the CPU.
A benchmark on a busy machine could not show it: 19, 27 and 25 µs a dismissal before, and 29, 20 and 20 after. The rest is unchanged. Publishing fewer heads is worth more than all of it.

## What stands in the way

A relay offers a head again 10 s after its interim result, by another carrier. So a home must answer within that time, and its only answer without the log is "unresolved".
The longer wait needs a home that renews its interim result. A longer wait at the relay would not do: most heads get an interim result, and a liar that drops their receipts would delay a twentieth of all tickets.
The figures above are simulated. They do not show how much of the fall in receipts this loop caused.
