# Intake's HTTP server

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

## A connection loop of its own

The hang in that table had a cause. `RawConn.Read` forgets earlier wake-ups each time it is *called*, but not between the
calls of its callback. So a connection that answers its requests inside one callback can wait without the read that ends in
`EAGAIN`, on Go's own poller. fasthttp's server cannot be run that way, so intake now has the loop, and keeps fasthttp's header
parser and `net/http`'s chunk reader. A request that does not come whole in one read leaves the callback, and is read as before.

That also removed the deadlines and the buffers of a waiting connection, the trick that joined two writes, and the marker for
oversize bodies. The price is about 250 more lines, two raw system calls on Linux, and a response header written here.

An event loop from a library (gnet, nbio) was the other option, and was not built. After the change Go's scheduler and poller
are 6% of the profile, and 4 of those points are `epoll_wait`, which any loop pays. A new head needs a goroutine anyway, and TLS a second path.

A quiet machine, today's `costbench -duration 1s` for both, three runs each, every figure a median of three:

| row | fasthttp's server, 3adac0b | own loop, b4bf41a |
|---|---|---|
| `settled` | 1.21, 1.24, 1.17 | 1.65, 1.69, 1.51 |
| `pollen` | 0.93, 0.95, 0.87 | 1.34, 1.36, 1.38 |
| `honeybee` | 1.17, 1.02, 1.11 | 1.53, 1.54, 1.48 |
| `gossip` | 1.09, 1.17, 1.23 | 1.65, 1.46, 1.54 |
| `cosigned` | 1.05, 1.12, 1.11 | 1.55, 1.36, 1.39 |
| `tls` | 1.10, 1.10, 1.13 | 1.12, 1.14, 1.08 |

The benchmark changed too. One run of the old one gave `honeybee` 1.55 and `settled` 0.95, since the machine's speed moves between
one load and the next. The two servers now take turns every 200 ms, and the load parses answers more cheaply, for both.

Waiting without that read was wrong after all. A client's end of stream that came with its request brought no wake-up of its own, so
37 of 50 such connections hung for 90 s. The read is back, as a raw call with no deadline around it. On a busy machine `settled` gave 1.76, 1.66
and 1.66 with it, and 1.53, 1.90 and 1.91 without, in turn. `TCP_INQ` would show the end without a second call, but only on Linux, and was not built.

System calls are now two thirds of a hand-in. A GMAC under a secret key would look a head up in 107 ns against 233 ns for SHA-256,
5% of a hand-in. I left it: the table would then be sound only while a secret stays secret.
