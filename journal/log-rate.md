# Keeping to a log's rate

## Problem

An auditor may have 300 questions a second about old sizes, and a log may allow it 10 requests. The client paused
after a 429, and then let every waiting request go at once. Polls stood in the same crowd.

`TestKeepsToALogsRate` runs that for a simulated minute: 10^8 entries, 80 ms away, a poll every 2 s. The ranges cover
429s with and without `Retry-After`.

| | served | refused | questions answered | slowest poll |
|---|---|---|---|---|
| tiles, before | 581 to 610 | 252,000 | 9 to 13 | 6.6 s, and some failed |
| tiles, now | 592 to 640 | about 105 | 265 to 292 | 1.2 s |
| RFC 6962, before | 581 to 621 | 106,000 | 580 to 620 | 6.1 s, and some failed |
| RFC 6962, now | 611 to 627 | 30 | 582 to 598 | 1.2 s |

The parts below were not timed one by one.

## Decisions

**Learn the rate.** A setting would be wrong for most logs, which publish none. There is no limit until the first refusal.
Then the rate is a little under what the log has just served, and it creeps up.

**Admit questions, not requests.** An old question needs two new tiles. Before, nearly every served tile belonged to a question whose
other tile was refused. Now a question that has had one turn may wait longer for the rest, and one that cannot get a first turn fails at once.

**Polls take their turns on credit**, and pause only when a poll is refused.

**Good answers pay for retries.** Honest logs send short tiles and web pages now and then, so retries stay. A log that sends
nothing else soon gets each request once.

**The root at a power of two** is left out of its proof. We used to take it from the proof for one size less, which RFC 6962 does not owe.
Now audit paths and proofs between other signed sizes are tried too. They only give guesses, and the first proof checks them.
A log that has signed no third size and refuses audit paths leaves the head unresolved.

**Redirects** use pools of their own, which dial only addresses that they have checked. With one pool, an open connection to a local log
would have passed unchecked.

## What failed

- With a time limit for each request, a question's waits added up to 9 s. The limit is now for the whole question.
- Polls at first waited no longer than questions. A log with every honest quirk at once then fell a minute behind in some runs.
- A limit was forgotten after a minute, which is just when `Retry-After: 60` ends. The longer the pause, the longer it is now remembered, and the more
  slowly it is probed: such a log, at 4 a second, serves us 76% of that.
