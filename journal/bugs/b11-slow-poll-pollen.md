# B11: a log's own `poll` interval stops its pollen

**Fixed** at the third try.

**Found by** an independent test of the clients, with real processes.

**How it shows.** An honest, growing log has a `poll` of 20 s or more. With tiles and a quorum above 3, its pollen never moved again. Without tiles it moves only by luck, at any quorum. Clients keep their heads, and no node shows a problem. With 4 to 8 simulated auditors the log also gets 22 to 58 requests for each poll, since each polled head stays open at the others.

**Cause.** Auditors poll in turn, so each finds another size, and its mirror stays there until its next turn. It then cosigns only the last few sizes, so a head gets few lines. Without tiles it cosigns its own head before it has linked the others', and cosignatures never go back.

**First try: follow the auditor that polled.** An auditor that heard of a polled head above its tip took the hashes from the auditor that polled it. The pollen kept up, at 2 to 5 requests for each poll. But one lying answer to one poll then put every auditor on a fork: [H10](h10-one-lying-poll.md). It was undone before any release.

**Second try: have the log confirm the head.** On the same news, an auditor asked the log for its latest head, for a proof that this contains the polled one, and for the link from its own tip. It was run in simulation only. The pollen kept up in all four cases, and H10's test passed. But the log got 8 to 35 requests for each poll, over the test's limit of 10 in three cases. Every auditor then fetches the checkpoint whenever any of them finds growth, which is what a long `poll` is set to prevent. There was no time to bound that and have it tested independently.

**Way not taken.** A link from the log alone would not do: a log that still serves a fork's hashes would move all tips without showing that head to the others.

**Third try: poll together.** Turns that are spread over a long interval keep the auditors apart, so now all turns lie within one of the network's intervals.
The [milestones](b12-busy-log-pollen.md) then give a common head. Nobody asks about another's polled head before its own next poll, or for five minutes.

| Requests for each poll | tiles, 5 auditors | tiles, 8 | RFC 6962, 4 | RFC 6962, 8 |
|---|---|---|---|---|
| polling together | 14.8 | 10.8 | 2.5 | 2.0 |
| and finished tiles copied from the auditor that is first in turn | 6.2 | 4.9 | 2.5 | 2.0 |

With real processes, a busy RFC 6962 log, a `poll` of 20 s and a quorum of all 5 auditors, the pollen moved 5 and 6 times in 80 s, and at d59e502 never, in two runs each.

**What that uncovered.** H10's test failed at one relay, which had followed the auditor that the log lied to. It had passed only because the true head was cosigned before that auditor's next poll.
A relay now [rejoins the quorum](h10-one-lying-poll.md).

**Cost.** The network looks at such a log once in an interval, not once for each auditor. With a `poll` of 20 s, a fork that one poll had seen was proven after 15 s instead of 4 s.

**Test.** `TestThePollenOfASlowlyPolledLogKeepsUp` (sim). `TestAForkOfASlowlyPolledLogShows` guards the finding of forks.
