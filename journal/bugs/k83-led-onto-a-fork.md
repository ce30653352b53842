# K83, K86: a client's head, or one lying poll, led auditors onto a fork

**Found by** an independent test of the fix for [K75](k75-heads-above-the-tip.md), which caused K83.

**How it showed.** An idle log at 1000 proved a client's forked 1010. All tips moved there, so the true 1500 conflicted and the pollen stood still for good.
A log that proved rivals to different auditors had both called consistent. And a retired log's heads above a stale checkpoint got no verdict (K86).

**Cause.** A guess moved the tip, and a tip never goes back.

| Way | Against it |
|---|---|
| Only polls give verdicts, as at d59e502 | K75. |
| A majority moves the tip | It ends the split, but a log that proves its fork to all gets the majority. Not built. |
| Take the tip back when polls disagree | Stored verdicts, cleared and folded heads, receipts' proofs and relays' mirrors all rest on the tip. Not built. |
| A stored vote on each step, as for a first head | A lost disk votes twice, and each step costs a sync. Not built. |
| Keep the tip, and show verdicts by a line in memory that a majority backs | Chosen. |

**Fix.** That line is the outlook (`judge/ahead.go`, `outlook.go`, `backing.go`). Its heads stay open at every auditor, so a poll has nothing to undo. Since nothing is cosigned by it, retired logs get one too.
A vote lasts 10 s. An auditor backs no other outlook for that long, nor any after a start, so votes need no disk.

**What is left.** An idle log that proves only a fork gives the same answers as an honest one behind a stale cache. K75 calls the second one's head consistent, so the first one's is too, until the next checkpoint.
K75 had turned this way down for that reason, but the same wrong verdict was then given for good. It is now marked `provisional`. Each auditor learns better at its own poll, so they can differ for that long.

**Cost.** Heads behind a cache stay at all auditors until it moves. Meanwhile each auditor calls every other once in 2.5 s, for each such log. That is unmeasured at 80 auditors.
Requests to the log fell. These are of five simulated auditors in two minutes, behind a one-minute cache, with a client's head each second (one run each):

| | tiles | RFC 6962 |
|---|---|---|
| the tip moves | 748 | 1,647 |
| the outlook | 597 | 862 |

**Tests** (sim). `TestAuditorsFollowAnIdleLogPastTheForkThatItProvedForAClient`, `TestTwoHeadsThatALogProvesToDifferentAuditorsAreNotBothConsistent`, `TestAHeadAboveARetiredLogsStaleCheckpointGetsItsVerdict`, and the first four of `outlook_test.go`.
With real processes: `TestAnIdleLogsNextCheckpointOverturnsTheForkThatItProvedForAClient` (e2e).

## Two more ways for one lying poll to spread

Both are of [H10](h10-one-lying-poll.md)'s kind. Each showed in simulation and with real processes, and no longer does.

**The log went dark, and the fork became pollen.** An auditor without answers cosigned whatever any other had polled. It now goes only as far as a majority has polled or cosigned.
So the pollen stands still if a log answers fewer auditors than a quorum, which looks the same. Tests: `TestAForkThatOneAuditorPolledIsNoPollenThoughTheLogGoesDark`, `TestAnAuditorThatTheLogShunsCosignsWhatMostHavePolled`.

Retiring the log did the same, since one auditor's poll then set the limit for all. Without a majority, each now asks the log itself (simulated only: `TestAForkThatOneAuditorPolledIsNoPollenThoughTheLogIsRetired`).

Tips still follow, for a dark or retired log. An honest log's last head also reaches one auditor first, and its hashes must not stay on one disk.

**Restarts spread the fork.** A starting auditor's refill took any larger tip. After four restarts, all five auditors were on the fork of an idle log.
The refill now gives the first polls 3 s, and no other auditor moves a tip that this one's polls show. Test: `TestRestartsLeadNoAuditorOntoAForkThatAnotherPolled`.

**Wrong guess.** That this rule suits a new auditor too. Behind a log that had gone back, it never got the later hashes, so it is exempt: `TestANewAuditorTakesTheHashesThatALogNoLongerShows`.

## K130: the new auditor's exemption

A new auditor took the larger tip of one that the log had lied to, though its own polls showed the true log. It then called the next true head conflicting.

| Way | Against it |
|---|---|
| No exemption | The wrong guess above. |
| Ask all auditors about each larger tip | By calculation, up to 80³ calls when 80 auditors start on a busy log. Not built. |
| Count the tips that the refill brings anyway, and want a majority of all auditors | Three old auditors could not give their hashes to four new ones. Not built. |
| The same, but a quorum will do, and one never does | Chosen (`mirror/offers.go`). A quorum could make that tip pollen anyway. |

Two more ways led past the rule, and now go through it: a first poll that was still fetching its hashes, and one that came before the pledge was read. Both were found by reading.
A mirror without a tip also gives its first poll 10 s from the reading of its pledge, where it had 3 s from the start.

**Cost.** No calls. A log that hangs delays a new auditor's readiness by 7 s more. If a log has gone back and only one auditor has its later hashes, a new auditor does not get them, and leaves those heads unresolved: that looks just like the lie.
An auditor that the log does not answer at all still takes another's tip.

**Test.** `TestANewAuditorTakesNoTipFromOneThatTheLogLiedTo` (sim).

## Since then

**K97.** Auditors [leave such a fork](k189-kept-on-a-fork.md) once the log is back.

**K83.** No rule can tell the idle log from the stale cache, so neither gets the word `consistent` any more. An outlook's verdicts are `linked` and `contested`. The cost is that an honest head behind a cache is only `linked` until the cache moves. Test: `TestAForkThatAnIdleLogProvesOnlyForItsVictimIsNeverConsistent` (sim).

**K130.** A new auditor also takes a tip that a majority had polled, as [a majority of that time](k615-larger-quorum-ends-pollen.md). So a sole auditor can hand on what its log no longer shows. One of several still cannot, since that looks just like the lie. Test: `TestANewAuditorKnowsAProvenHeadThoughTheLogHasGoneBack` (sim).
