# B9: on a slow link, a client with a backlog never got another verdict

**Partly fixed. Found by** an independent test of the clients.

**How it showed.** Over 400 kbit/s, `pollinate` with 250 old heads and a forked one proved none after its first round. It exited 4, and never 3.

**Cause.** One timeout of 5 s covered a whole request. The verdicts on a full hand-in take about 400 KB, so each attempt broke off, and each round sent the same heads.
The JavaScript client did the same, and followed all its tickets at once, over one link.

**Fix.** In both clients the timeout starts anew with each 8 KB of an answer, up to 12 timeouts in all. JavaScript follows its tickets in turn, as Go does.

**Not chosen.** Smaller hand-ins after a failure would suit any link. But their size would carry over from round to round, and a relay could set it, to know the client again.

**What is left.** By calculation, a full backlog still gets no verdicts below about 55 kbit/s, unless `--timeout` is raised. A relay also gives up writing after 15 s,
which may cut the answer off below about 200 kbit/s, depending on the buffers on the way.

**Cost.** A relay that drags out a long answer can hold one request for 60 s, where it was 5 s. A silent relay costs 5 s, as before.

**Tests.** `TestABacklogIsProvenOverASlowLink`, `TestARelayCannotDragItsAnswerOutForLong` (client), `TestJavaScriptWaitsWhileAnAnswerKeepsComing` (test/clients).
Expected to fail: `TestABacklogIsProvenOverAVerySlowLink` (client).
