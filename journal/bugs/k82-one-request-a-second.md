# K82: a log that allows one request a second had heads left unresolved

**Found by** an independent test, with real processes. b7e22d2 did not have it.

**How it showed.** An RFC 6962 log answered 429, with no `Retry-After`, above one request a second from all auditors together. Clients brought 15 heads and an old fork. Judging took over a minute, or never ended.

**Causes and fixes.**

| Cause | Fix |
|---|---|
| Polls went first, and those of two auditors took the whole rate. | Under a limit, polls are five turns apart while there are questions. |
| Pauses were whole seconds, so they met the same poll of another auditor for ever. | They are random. |
| Pauses doubled, so an auditor that had lost a few times waited minutes. | They double only after a minute without an answer. |
| Each head ahead of the tip cost several proofs, which the next poll made useless. | Under so low a limit, it waits up to 30 s for the poll. |
| A lent proof led to a tip that the borrower did not know, so it asked the log again. | The borrower names its tip. |
| A paused lead told the others that it was still asking. | It does not. |

In the simulation, the median and the worst of 12 runs, in seconds. Each row adds to those above, and 25 s is the least that the test can show. A dash is a run that did not finish.
Some cells of the third to fifth rows have fewer runs, since an unrelated half-made change crashed the rest.

| | 1 auditor | 2 | 3 | 5 |
|---|---|---|---|---|
| before | 46, 51 | 154, - | 314, - | -, - |
| pauses up to half longer, at random | -, - | -, - | -, - | -, - |
| polls five turns apart | 41, 52 | 58, 65 | 97, - | 470, - |
| the borrower's tip | 41, 49 | 65, 158 | 135, 343 | 155, - |
| pauses that grow slowly | 40, 41 | 43, 62 | 60, 71 | 79, 135 |
| heads wait for the poll | 30, 33 | 36, 37 | 41, 52 | 56, 188 |
| doubling again, after a silent minute | 30, 32 | 34, 42 | 45, - | 65, - |
| the paused lead | 30, 32 | 32, 41 | 38, 48 | 44, 81 |
| polls give way only while there are questions | 33, 37 | 37, 43 | 41, 51 | 50, 62 |

**Wrong guess.** That randomness alone would do. Longer pauses gave every turn to the polls.

Polls that always gave way lost ground on a log that refuses a third of all requests at random: `TestSurvivesHonestQuirks` failed in 31 of 200 runs. The last row is the price of mending that.

With real processes and 1, 1, 2, 2, 3 and 3 auditors, until each had all 16 verdicts. The hand-ins take 15 s of that.

| b7e22d2 | d59e502 | now |
|---|---|---|
| 32, 41, 30, 31, 31, 33 s | 71 s, 80 s, and four times not in 120 s | 38, 39, 41, 44, 41, 57 s; 33, 36, 37, 45, 44, 51 s; with the last row: 31, 35, 38, 45, 49, 52 s |

So it is still slower than b7e22d2.

**Cost.** Such a log is polled every 6 to 8 s. A fork above its tip is held at once, but may be proven 30 s later. In the first minute of steady refusals, a log gets about one request a second from each auditor.

**Tests.** `TestALogThatAllowsAllAuditorsOneRequestASecondHasItsHeadsJudged` (sim), `TestPausesDoubleIfALogOnlyRefusesAndStatesNone` (source).

## The test with five auditors failed by chance

It missed its 180 s in 5 of 400 runs. Traces of every request, question and clearing showed two causes.

| Cause | Fix |
|---|---|
| A question paused for half the time that it had waited, even if it had only queued in its own auditor. Polls do not slow down so. The last questions got one try in 20 to 30 s, and often lost it. | The pause of a throttled question grows by 2 s each time that the log turns it away. |
| A polled head whose proof came only after the next head became that auditor's tip, but was never published as polled. A stored proof led to it, and homes keep a head's first proof. Another auditor dropped both heads on the word of later proofs, never learned that tip, and so called the stored head `unresolved` for good. | Such a tip is published like any polled head, so every auditor keeps it and links it. |

| | Runs | Failed | Longest of the others |
|---|---|---|---|
| before | 400 | 5 | 149 s |
| shorter pauses | about 1,900 | 1 | 97 s |
| and published tips | 578 | 0 | 93 s |

**Wrong guesses.** That the provisional verdicts starved the polls: no traced question had an outlook. And that the pauses were all: the failure that stayed lay far beyond every passing run, which pointed to a lasting state.

**K100.** Of a log over its budget only some polled heads are published, so a stored proof could still lead to a tip that another auditor lacks.
A look-up that meets such a proof now borrows one to its own tip from the head's homes, and keeps it. That costs up to five calls, once for each size.
Publishing those tips was rejected, since a tagging log could then fill every relay. So was asking the log, since anyone could then spend its rate limit by look-ups.
While no home that has the link answers, the head still shows as unresolved. Test: `TestAProofToAnUnpublishedTipCountsAtEveryAuditor` (sim).

One trace also had an auditor whose polls all lost for three minutes. It followed the others' tips.

**Tests.** `TestWaitingInLineLengthensNoPause` (judge), `TestAPolledHeadWhoseProofComesAfterTheNextHeadBecomesCommon` (sim).

## With the new pace

[It](../logs-under-load.md) is about as fast. For an RFC 6962 log and 1, 2, 3 and 5 auditors, the median and the worst of ten simulated runs were 29 and 30 s, 38 and 46, 39 and 58, and 45 and 59.
Before, 12 of 32 such runs took over 41 s, and the worst 55 s; now about 15 of 40 do. A first version that went below one request a second after two refusals had medians of about 56 s with two or more auditors.
