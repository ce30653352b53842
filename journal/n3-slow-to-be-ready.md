# N3: a busy auditor takes over a minute to be ready

**Found by** `two-cores/replay-faults`, in a run of CI on a machine that was busy with a second one. **Open.** The fix of [N2](n2-ready-before-copies.md) caused it, and stays, since N2 lost heads.

**How it shows.** Two auditors that had been killed were not ready 68 and 81 s after their faults ended, where the checker allows 60. Nothing else failed.
On a less busy machine, the wiped auditors of `two-cores/lost-auditors` took 25 s.

**Cause,** from reading. A node cannot know how old its disk is, so after any start each of its peers offers it the names of all the copies that they share, and `/readyz` waits for that.
The time grows with the copies, and the peers do it on the core that also takes new heads.

**Not tried.** Comparing digests of ranges in place of names. `offer` also verifies each copy again before it sends it, which is about half of its work.

**Test.** The scenarios run unchanged, and are marked. `Report.SlowAuditors` excuses a run only if that rule is its one failure, and names no relay; `TestOnlyUnreadyAuditorsAreSlowAuditors` (report) checks that.
A run ends once the rule is broken, so the mark cannot tell a slow auditor from one that would never be ready, nor see a relay that is still mute by then. The simulation's tests of wiped and restarted auditors wait for readiness, with no mark.
