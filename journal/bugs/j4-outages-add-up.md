# J4: short outages added up to a report of withholding

**Found by** reading, in an independent test of the auditors' reports, and then shown on real processes.

**How it showed.** A cache held a log's checkpoint back, so a client's newer head stayed unresolved although the log proved it at each question. With `withholding` at 30 s, two outages of 12 s got the log reported.

**Cause.** Nothing ever reset a question's failed time. The whole pause before a first failure counted as failed too.

**Fix.** An answer starts the count anew, and so does leaving the question to another auditor. At most four seconds before the first failure count. A lying log gains nothing: an answer is a verified proof, which shows the fork if there is one.

**What failed.** The first form of the test used an RFC 6962 log, whose head its cache did not hold back. The second grew the log within one tile, which the auditors cached, so it passed without the fix. The first fix reset the count only on an answer, and the test still failed: the other homes ask only while the first is being failed, so they never see one.

**Cost.** The other homes start their count anew while the first home restarts. That one keeps its own.

**Tests.** `TestShortOutagesDoNotAddUpForAHeadAheadOfTheCheckpoint` (sim), `TestTimeWithoutFailuresIsNoWithholding` (judge).
