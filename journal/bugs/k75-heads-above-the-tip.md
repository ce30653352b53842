# K75: heads above a stale checkpoint got no verdict

**Found by** an independent test, with real processes. b7e22d2 did not have it.

**How it showed.** A cache kept serving size 1000. Clients brought an honest 2000 and a forked 1500, and the log served their tiles. Both stayed unresolved.

**Cause.** Only a poll moved the tip, and a head above the tip has no verdict.

**Options.**

| Way | Against it |
|---|---|
| Any proof from the tip moves it, as at b7e22d2 | Two leads take two branches ([E10](e10-two-tips-of-a-retired-log.md)), and one lying poll becomes pollen ([H10](h10-one-lying-poll.md)). |
| Call a head consistent if it extends the tip, and keep the tip | Two such heads may conflict. |
| A provisional second tip, which a poll may overturn | Both sides of a fork are called consistent, one after the other. Not built. |
| Move the tip, but only once polls have had their chance | Chosen. Its cost is below. |

**Fix** (`judge/ahead.go`). When the log has answered for five intervals without growing, each auditor takes the largest open head that has waited as long,
and moves its tip there if the log proves the link. All pick the same head, and heads that the log fails to prove are passed over. If the log also proves a known rival, both wait for a poll.
With tiles, a rival that lies within the head's finished tiles does not count, since those are the same for everyone. Cosigning no longer goes by the tip, but by the auditor's own polls (`ceiling`).

With real processes, and 2, 3 and 5 auditors, until each had both verdicts:

| b7e22d2 | d59e502 | now |
|---|---|---|
| 4, 5, 10 s | not in 45 s, three times | 11, 11, 11 s |

**Cost.** A forking log can hold its checkpoint still and prove only its victim's larger head. Auditors then follow that branch, and call the later true heads conflicting.
The fork is reported, and the victim is never told that its head is proven. An auditor sees there just what it sees behind a stale cache, so no rule can serve both cases.

**Wrong guess.** That `Learn` heeded the pledge. With one auditor it did not, and an old disk followed a fork. `TestACosignatureAtAnyRelayBindsWhenEveryHolderHasForgotten` showed that.

**Left.** The heads of a retired log wait for a poll, since any tip of such a log can become pollen. If no version of the tip's own tile is served, no proof exists: see [J5](j5-pruned-past-the-tip.md).

**Tests** (sim). `TestHeadsAboveAStaleCheckpointGetTheirVerdicts`, `TestAHeadThatOneAuditorPolledIsNoPollenThoughTheLogProvesItToAll`. These guard the fix:
`TestOfTwoRivalsThatBothExtendTheTipOnlyAPollPicksOne`, `TestOfTwoHeadsThatTheLogWillNotLinkAllAuditorsFollowTheSame`, `TestALargerHeadThatTheLogCannotProveHoldsUpNoOther`.

## What an independent test found

**Fixed: retiring the log made the victim's head the pollen.** Any head of a retired log's branch could become pollen, and the tip had reached the fork before the log was retired.
A retired log's ceiling is now the largest head that it served to any auditor. Requiring the polled mark instead would also bar a last head that came by witness calls.
A log with no polled head on record still has no ceiling. Test: `TestRetiringALogMakesNoPollenOfAHeadThatOnlyAClientBrought`.

**[K83](k83-led-onto-a-fork.md), whose fix replaced this one.** The cost above needs no cache: any log that is idle for five intervals stands still. It also lasts.

| Five auditors, simulated | d59e502 | now |
|---|---|---|
| An idle log at 1000 proves a client's forked 1010, then grows to 1500 | fork reported; tips and pollen reach 1500 | fork reported; tips stay at 1010, pollen at 1000, and 1500 conflicts |
| A standing log proves one head to two auditors, its rival to three, and nothing else | not run; only polls moved tips | both heads consistent; withholding, but no fork |

A log could cause both before, by lying to polls. Taking a tip back would call both sides consistent in turn. Passing each link on to all auditors would let one lying answer move them all. Neither was built.
Tests: `TestAuditorsFollowAnIdleLogPastTheForkThatItProvedForAClient`, `TestTwoHeadsThatALogProvesToDifferentAuditorsAreNotBothConsistent`.

**Requests** of five simulated auditors in two minutes, from d59e502 to now:

| Log | tiles | RFC 6962 |
|---|---|---|
| idle | 300 to 300 | 300 to 300 |
| busy | 1,190 to 880 | 1,256 to 939 |
| behind a one-minute cache, a client's head each second | 3,138 to 2,122 | 3,093 to 2,107 |
| ten larger heads that it cannot prove | 5,186 to 4,439 | 6,728 to 9,396 |

The one rise comes from repeating denied requests ([K81](k81-front-ends-in-turn.md)): without that, the count is 6,542.
