# A slow log got more work

Runs of 400 relays and 80 auditors did not recover from a partition or a power cut (K141). The logs' servers ran out of
descriptors, and one auditor had 3,800 sockets. Auditors held up to 13,600 unresolved heads, and 24,000 after a peak of 110,000 hand-ins a second.

## Causes

1. A home broke off its question after 2 s. Over HTTP/1.1 that closes the connection, and Go lets an abandoned dial go on. The next
   160 heads then dialled anew. A log that needed over 2 s did all its work in vain.
2. The review asked each question again, 16 at a time. After the peak, unresolved heads had come at 850 a second and went at 230.
3. Every auditor read every unresolved head's record in each pass, though it is a home to 3 in 80. That was 14% of the auditors' CPU at the peak.
4. Every auditor verifies and stores each late head. Taking blocks was 5 to 16% of their CPU.

One guess was wrong: evidence does not share a queue with unresolved heads. It goes in the Main lane, which has its own blocks and polls.

## Changes

- A question outlives its head's wait, up to 256 for a log, and its answer decides the head.
- First questions share 64 open requests for each log. One that queues for 4 s counts as throttled, so the log is not blamed.
  This caps an auditor's first questions at 800 requests a second for a log that is 80 ms away.
- A pass reads about 64 of the old heads that are other homes' to clear. Recent heads and those in evidence are always read. Its gain is not measured.

`TestASlowLogGetsEachQuestionOnceAndFewAtATime` gives three auditors 400 old heads of a log that takes 3 s for a proof.

| | Before | After |
|---|---|---|
| Requests | 800 | 400 |
| Abandoned | 400 | 0 |
| Most open at one auditor | 143 | at most 80 |
| A fork among them is held everywhere after | 2.2 s | 2.2 s |
| All are decided after | 51 s | 12 s |

## Options not taken

| Option | Why not |
|---|---|
| `MaxConnsPerHost` | Polls would queue behind questions, and logs that share a host behind each other. |
| One bound for all questions | A log that hangs on some requests would keep the review's in the queue, where they do not count as withholding. |
| Wait longer than 2 s for a log that still answers | A log could then delay "held" at will. |

## Open

[A later change](heads-that-wait-for-their-log.md) replaced the places and the queue for requests.

Cause 4 stays: "held" must not wait for the log, so each late head still goes to every auditor once. Only the places for each log bound that.
Relays also spend a tenth of their CPU on tours and on comparing evidence during such runs.
