# K81: front ends that answer strictly in turn held auditors back

**Found by** an independent test, with real processes. b7e22d2 did not have it.

**How it showed.** An RFC 6962 log had front ends at sizes 100 and 80. Auditors stayed at 80.

**Causes.** Auditors make their requests in a fixed order, so they fall into step with the front ends.

- Each poll that finds 100 is followed by a request for the proof, which goes to the front end at 80.
- With an even number of auditors, all polls of one go to the front end at 80.

**Fix.**

- A request for hashes is repeated at once, up to twice, when it is denied for the second, fourth, eighth time (`source/fronts.go`).
- An auditor that another has left behind repeats its poll at once, in one of five intervals (`mirror/served.go`).
- A proof to a head that this auditor has polled moves the tip, also if a question fetched it.

**What failed.** With only the repeats at powers of two, three front ends still held auditors back: questions about the open head got the repeats, and the poller none. Hence the third change.
To repeat every denial for a minute after a repeat had helped wasted turns on dropped partial tiles: `TestSurvivesHonestQuirks` failed in 19 of 600 runs with that, and in 2 of 1,400 without.
Repeating failed polls too broke the rule that a lasting outage costs one request a poll.

With real processes and 1, 2, 2 and 3 auditors, until all were at 100:

| b7e22d2 | d59e502 | now |
|---|---|---|
| 9, 2, 2, 2 s | not in 60 s, four times | 3, 4, 5, 6 s |

**Cost.** Hashes that are denied n times cost about 2 log2(n) more requests. An auditor behind a stale cache polls 40% more. Where only one of four or more front ends is fresh, a repeat need not reach it, but it does shift the order.

**Test.** `TestFrontEndsThatAnswerStrictlyInTurnHoldNoAuditorBack` (sim).
