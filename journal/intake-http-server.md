# Intake runs on fasthttp

Nearly every hand-in is four settled heads, so a relay's capacity is its HTTP server's. The goal was
1.5 times a bare net/http handler that only reads the body. Anything built on net/http stays below 1.

I wrote the core apart from the server, put it behind each in turn, and ran both commits alternately on
an otherwise idle 32-core AMD EPYC virtual machine: `costbench -alone`, one pinned core, 2 s a load, four
runs each. The figures are ratios to the bare handler in the same run (30,000 to 44,000 a second kept
alive, 1,500 to 2,100 with TLS).

| work | net/http, commit 89995f3 | fasthttp, commit 6bc8ca9 |
|---|---|---|
| 4 settled heads, kept alive | 0.77, 0.75, 0.76, 0.55 | 1.28, 1.32, 1.20, 0.84 |
| the same with pollen and proofs | 0.52, 0.43, 0.57, 0.53 | 0.74, 0.93, 0.82, 0.82 |
| a new TLS connection each | 1.13, 1.03, 0.98, 1.01 | 1.01, 1.22, 1.15, 1.04 |

(Both commits need `internal/rig/procstat` from a later one to build the benchmark.)

fasthttp stays: 1.6 times net/http on the path that matters, and no worse elsewhere. It misses 1.5 times
the bare handler. In the profiles, system calls are 54 to 65% of the time, the write alone 42 to 52%,
and all of intake's own work 15 to 18%. Even a handler that did nothing would only just get there.

## What it cost

- No HTTP/2. Front proxies speak HTTP/1.1 to a relay, and a hand-in is one request.
- The other routes need an adapter, which buffers their answers.
- fasthttp logs both socket addresses with each error, so its logger is silenced. It does not recover
  from panics, so the handler does.
- By default it allocates for the declared length of a body. Bodies are therefore streams, and grow
  against a quota as bytes arrive.
- A connection keeps its buffers for life. Large ones would cost 4,096 times over, so they are small, and
  a large answer is gathered into one write from a pooled buffer.

## Wrong guesses

- I took the slow write for the cost of waking an idle load generator, and expected a busier one to raise
  the ratio. With 2, 4 and 26 cores for the load it was 1.23, 1.27 and 1.25.
- The first attempt at one write per answer waited for fasthttp to pass a `bufio.Writer`. It passes a
  wrapper, so that code never ran.

## CT heads in JSON

With `encoding/json` in front of the table, a settled ct-honeybee hand-in took 37 µs against 12 µs for
checkpoints, the worst gap between formats. A second JSON parser would be a second opinion on what a
body means. So the scanner only guesses where each object ends, and its guess counts only if every piece
is already in the table, which holds valid objects alone. Anything else goes to `encoding/json`. That
gave 19 µs against 14 µs (a busy machine, hence the drift). A fuzz test wants the same answer with a full
table and with an empty one.

In a real relay the gap was still 41 to 45 µs against 27. The JSON answer carries the pollen, about 1 KiB,
and the part that overflowed a 1 KiB write buffer stayed in it for a second system call. With a buffer of
512 bytes the rest passes it by, and both JSON forms take 27 µs against 26.

## Another try at 1.5

The relay's core is 99% busy in the benchmark, so the load is not the limit. The write takes 48% and the reads 16%. I wrapped
the socket to see what is left to gain (`costbench -alone`, a busy machine, two medians of nine runs each; not committed).

| change | ratio to bare |
|---|---|
| none | 1.17, 1.16 |
| no deadlines and no clock readings | 1.18, 1.19 |
| raw system calls, past the scheduler | 1.18, 1.22 |
| both, with `recvfrom` and `sendto` | 1.25, 1.22 |
| and yield after an answer, so that the next read finds a request | 1.34, 1.36 |
| instead, wait without trying that read | hangs, since Go can drop the wake-up |

None reaches 1.5. The yield can only pay when a client sends its next request within a millisecond, as the benchmark does,
and the rest needs `unsafe` for 5%. I kept none of them.
