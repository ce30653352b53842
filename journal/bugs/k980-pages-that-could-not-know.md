# K980: pages said of a relay's URL what they could not know

**Found by** an independent test of f30f5db8 on real processes. It is what [K277's](k277-heads-get-out.md) and [K278's](k278-refusing-relays-unwarned.md) fixes left.

**How it showed,** on real processes, with one relay behind a proxy that can answer 403 to every POST:

| Case | At 748c75c5 | Now |
|---|---|---|
| 3 relays, no crowd, 403 for 65 s | "This relay takes heads" | "This relay is running", and that it cannot tell whether hand-ins reach it |
| The same, while the URL works | "This relay takes heads" | the same |
| The only auditor is dead for 70 s | "The cause: no canary has come through this relay's URL lately" | "The cause: no auditor answers" |
| 14 relays, 403 for 7 s with a tick of 250 ms | The auditor's list has it behind the link to "those that are well". | It is first, as "takes no hand-ins", with the status code. |

**Causes.** The claim rested on any canary that had been timed, also one that had waited for minutes. The missing auditors were named only in place of `on-time`.
The auditor's list called every node well that was heard and reported no problem of its own.

**Fix.** The claim and `on-time` need a canary that came within three pauses; `/v1/status` says so as `gets_canaries`. With no auditor, that is the cause, and otherwise the relay names both possible ones.
The list goes by the same function as the overview above it. All of it rests on canaries and peers, so nothing shows of pending heads.

**What failed.**

- That rule alone made a healthy relay without a crowd say "cannot tell" for three minutes in four, since auditors then send a canary every four minutes. The auditor, too, missed a refusal for that long. So it now tests the URL at every pause.
- The first such test was the last canary again. A restarted relay took that for a new one, and it came out in place of the one that was lost: `TestARestartGetsNoRelayBlamed` failed. The test now has a number of its own, which no relay takes.
- With a tick of 250 ms the old page did not show the first case, because the warning about the crowd comes sooner and hides the claim. It takes the default timing.

**Cost.** With no crowd, a relay gets one request in 20 s, as at other times. Its page is still wrong for up to a minute after its URL shuts.

**Tests.** In sim: `TestWithoutACrowdAShutRelayDoesNotSayThatItTakesHeads`, `TestARelayWithoutAuditorsDoesNotBlameItsURL`, `TestAnAuditorDoesNotFileAShutRelayAmongTheWell`. All three failed before.
