# Logs that are slow, stale in part or under load

## Problem

Independent tests with real processes found three ways in which an honest log was reported as withholding, and five kinds of rate limit that auditors handled badly.

## Results

3 relays and 2 auditors as processes, against a tiled mock log on loopback, on three cores that other such runs shared. "Before" is 748c75c5.
The first four rows have `withholding = 40s`. Where a cell has several figures, each is one run. Old and new ran side by side.

| The log | Before | After |
|---|---|---|
| takes 20 s for a tile | reported after 147 s, head never proven | not reported in 260 s; held after 2.6 s, proven after 21 s |
| has a balancer whose open connections reach a stale back end | reported after 49 s | not reported in 130 s; proven after 2.7 s |
| answers each auditor's first question with `Retry-After: 70` | reported after 42 s | not reported in 130 s; proven after 71 s |
| never answers for a tile | held after 4.1 s, reported after 146 s | held after 2.6 s, reported after 167 s |
| always refuses one tile, with a date in the past | 200 other heads in 103, 103, 103 s | 3, 3, 3 s, as with a 404 |
| allows ten requests a minute; no clients | 30 served, 180 refused in minutes three to five | 31 served, 4 refused; in the first two minutes 20 and 43 |
| labels a partial tile's 404 as gzip | not followed in 30 s | followed after 2.1 s |

These allow ten requests a second to both auditors together, and get 200 old heads. The least time is 20 s.

| Its refusal | Before: refused for each served | seconds | After: refused for each served | seconds |
|---|---|---|---|---|
| 502 | 17, 18, 17 | 27, 28, 28 | 0.38, 0.48, 0.34 | 45, 44, 44 |
| 503 | 17, 16, 18 | 27, 27, 28 | 0.26, 0.49, 0.48 | 33, 37, 47 |
| 408 | 20, 20, 19 | 28, 29, 30 | 0.37, 0.59, 0.34 | 39, 39, 45 |
| 502 with `Retry-After: 2` | 17, 17, 15 | 25, 27, 31 | 0.50, 0.50, 0.16 | 35, 31, 38 |
| 429 with that, labelled as gzip | 10, 10, 10 | 28, 26, 29 | 0.13, 0.10, 0.19 | 31, 25, 34 |

So the log gets far fewer requests, and **the heads take longer**. Ignoring a limit was the quickest way to use it up.

## Withholding

**Deadlines.** A request ended at 15 s, and a question at 20 s. A tile or proof may now take a minute to begin, and each KiB earns 15 s more.
A call still ends at five minutes: with no end at all, a log could trickle for ever and never be reported. The time that a failed question took now counts in full, up to half of `withholding`,
or the longer waits would have put off every report. A polled head goes to the judge after 10 s without its hashes.
Polls keep 15 s, with 45 s at every other try, so a log that comes back from a hang is noticed about as soon as before.

**Connections.** Each host has its own pool, which is replaced after five minutes, or five seconds after its start if a request fails. Closing only the failed connection
would leave dozens of other stale ones, and closing all idle ones would let one log's 404s cost every other log its connections.

**Pauses** are in [K351](bugs/k351-one-long-pause.md).

## The pace

The hope was one rule of increase and decrease in place of several. That failed: the package `source` grew by about 330 lines. The count of bare refusals (K288) and the exception for growing logs (K351) went.
One rule cannot serve, because a limit, random errors and one bad resource all look alike in a single answer, and slowing down is right only for the first.
By calculation, a rule that cuts on every refusal takes a log with 10% of random 502s down to one request a second. So there are three tests before a cut:

- a bare 408 or 5xx counts only while a third of the last requests are refused;
- a question for a resource that was refused before does not count, for up to eight resources;
- a rate under one a second needs refused polls or tip's hashes, and a repetition at once that is refused too.

What was tried for the last, in the simulation, with two auditors that share ten requests a minute. Cells are served/refused in six minutes, the best and the worst of 8 to 12 runs, for a log that grows.

| Step | In bursts of ten | By the clock's minute | No burst |
|---|---|---|---|
| before (one run each, idle or growing) | 43 to 60 served, 183 to 327 refused, in all three | | |
| only polls may lower the rate; the tip's tiles wait alone | 62/6, 60/302 | 52/0, 60/89 | 28/30, 43/132 |
| the tip's tiles count like polls; three refusals in a row to begin | 58/6, 62/20 | 57/23, 59/28 | 28/10, 14/21 |
| the next turn counts from the end of a pause | 61/4, 58/28 | 56/23, 59/27 | 40/6, 29/29 |
| an answered repetition outweighs four refused ones; no wait before it | 58/6, 58/10 | 56/24, 57/38 | not run |

The last row also repeated within a run of refusals, which was taken out again. With no burst, one auditor alone has 35 to 43 served and 4 to 6 refused.

**Wrong guesses.**

- That the tip's tiles could wait alone like old ones. The checkpoint then took every answer that the log allowed, and one run had 60 served, 722 refused and no tip.
- That 20 ms before the repetition were harmless. Polls are on a grid, and met the moment at which the limit gives its next answer.
- That refusals of the tip's tiles always measure the rate. A log that refused all tiles was then polled only every few minutes.

**Did not help.** Two sources that share ten requests a second with no burst need 70 to 95 s for 200 questions, against a least of 20.
Not halving the gain for refusals within a second changed nothing. Letting the gain grow by 3% with each answer gave 59 to 95 s, and halved what a log with `Retry-After: 60` serves.

## Open

- A log that limits only old tiles or proofs, to under one a second, still refuses most requests. Two auditors that share a limit with no burst have up to half refused.
- A new tile that is always refused slows all requests to its log for about two minutes, by calculation.
- An independent check with real processes found three more. A log that allows ten requests a minute and says `Retry-After: 1` had 204 refused for 21 served, in minutes 6 to 8: only bare refusals lower the rate that far.
  A fixed window refuses most for 4 to 6 minutes. One old tile that is refused with `Retry-After: 0` made 200 other heads take 20 to 30 s, against 5: that counted as a second's pause for all, and now states nothing.
  For the first (K981), letting stated pauses begin a ration too brought the simulation from 505 and 631 refused for 60 served to between 11 and 437, in 12 runs. The repetition must then wait its second, and one in six is answered by chance, which ends the ration. It was taken out again.
- A log that takes over a minute to begin an answer is reported.
- [K82](bugs/k82-one-request-a-second.md) and [K225](bugs/k225-hashes-late-under-all-quirks.md) are as they were, and [K288](bugs/k288-refused-polls-are-repeated.md) is rare.

## Tests

`overload_test.go` (source) and `slow_logs_test.go` (sim). All fail at 748c75c5, but for two that guard against the fixes: `TestAFewErrorsAmongManyAnswersSlowNothing` and `TestALogWhoseHashesNeverComeIsReported`.
