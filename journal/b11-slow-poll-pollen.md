# B11: a log's own `poll` interval stopped its pollen

**Found by** an independent test of the clients, with real processes.

**How it showed.** An honest, growing log had a `poll` of 20 s or more. With tiles and a quorum above 3, its pollen never moved again. Without tiles it moved only by luck, at any quorum. Clients kept their heads, and no node showed a problem.

**Cause.** Auditors poll in turn, so each found another size, and its mirror stayed there until its next turn. It then cosigned the last three sizes, so no head got more than three lines. Without tiles it cosigned its own head before it had linked the others', and cosignatures never go back.

**Fix.** If a log's interval is longer than the network's, an auditor that hears of a polled head above its tip takes the hashes from the auditor that polled it (`mirror/step.go`). That is the call with which auditors already follow a log that they cannot reach, so it checks the same things, pledges included, and earlier releases answer it. What may become pollen is unchanged.

**Ways not taken.** Cosigning more sizes would need lists as long as the number of auditors, and does nothing without tiles. Moving the tip by a proof from the log would cost it a request from every auditor for every poll.

**Cost.** Nothing for a log without the setting. Otherwise each new polled head costs every other auditor one call, or up to five if it does not link. A branch that such a log shows to one auditor first can now be followed and cosigned by all; the fork shows when any of them polls the other branch, or a client hands it in. The log gets fewer requests, since polled heads no longer stay open: with 4 to 8 simulated auditors, 2 to 5 for each poll instead of 22 to 58. With 80 auditors and a `poll` of a minute it got at most 2, and the pollen kept up.

**Left.** Auditors of earlier releases do not follow, so such a log needs a quorum of upgraded ones. By reading, the limit of three sizes still applies at the network's own interval, to a log that signs more often than three times in it; see [K21](k21-never-proven.md).

**Test.** `TestThePollenOfASlowlyPolledLogKeepsUp` (sim). `TestAForkOfASlowlyPolledLogShowsThoughAuditorsFollowEachOther` guards the finding of forks.
