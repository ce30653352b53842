# B9: on a slow link, a client with a backlog never got another verdict

**Fixed. Found by** an independent test of the clients.

**How it showed.** Over 400 kbit/s, `pollinate` with 250 old heads and a forked one proved none after its first round. It exited 4, and never 3.

**Cause.** One timeout of 5 s covered a whole request. The verdicts on a full hand-in take about 400 KB, so each attempt broke off, and each round sent the same heads.
The JavaScript client did the same, and followed all its tickets at once, over one link.

**First fix.** In both clients the timeout starts anew with each 8 KB of an answer, up to 12 timeouts in all. JavaScript follows its tickets in turn, as Go does.

**Not chosen.** Smaller hand-ins after a failure would suit any link. But their size would carry over from round to round, and a relay could set it, to know the client again.

**Second fix.** That left no verdicts below about 55 kbit/s, and nothing had covered the time that the request takes. Both clients now hand a backlog in by portions
of a fixed size: 4 KiB, or eight heads if that is more. Relays compress the answers. Timeouts that grow with the request were the other option,
but a silent relay would then cost a minute.

With 250 old heads, real nodes, and a proxy that carries 16 kbit/s each way:

| Client | Proven | Time |
|---|---|---|
| d59e502 | none; no relay took them | 7 s |
| Portions, and gzip in one piece | 8 | 95 s |
| Portions, and gzip flushed every 8 KiB | 250 | 153 s |
| JavaScript in Node, the same | 250 | 146 s |

The simulated link passed the second row. Go's gzip reader gives out nothing before it has 32 KiB or a flush, so the client saw a stall.

**Cost.** A relay that drags out its answers can hold each portion for 60 s, so a round with 250 heads for about a quarter of an hour. A silent relay costs 5 s, as before.

**Third fix.** Eight ML-DSA heads are 27 KB, and met the 5 s below about 50 kbit/s. Each whole 8 KB of a request now adds a timeout, up to the 15 s for which a relay reads.
On the simulated link they pass at 16 kbit/s. A silent relay costs such a request 20 s, and an ordinary portion still 5 s.

**Tests.** `TestABacklogIsProvenOverASlowLink`, `TestABacklogIsProvenOverAVerySlowLink`, `TestARelayCannotDragItsAnswerOutForLong`, `TestALongRequestHasTimeToCrossASlowUplink` (client), `TestAnAnswerCanBeUnpackedAsItArrives` (squeeze),
`TestJavaScriptWaitsWhileAnAnswerKeepsComing`, `TestJavaScriptHandsABacklogInByPortions` (test/clients).
