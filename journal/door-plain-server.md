# The door on a plain server and a fair queue

The door had its own HTTP loop with raw system calls, a worker that yielded through a pipe, and three
mechanisms for overload. It now has fasthttp's server and one type of queue, used for checks, for heads that
were turned away unread, and for readers. That replaces the choices in `intake-http-server.md`,
`intake-overload.md` and `intake-table.md`.

All figures are from one core of a shared, busy machine. The ratios are from interleaved runs.

## What the removal cost

| four settled heads, kept alive | CPU for a hand-in | times bare net/http |
|---|---|---|
| own loop, intake alone | 15 to 16 µs | 1.44, 1.49 |
| fasthttp's server, intake alone | 20 µs | 1.15, 1.15 |
| the same in a whole relay | | 1.05, 1.08 |
| the same with `?pollen=1` | | 0.29, 0.30 |

The goal of 1.3 is missed. The first two rows also differ in the table and the call to the backend; the yield was not measured by itself.
The loop stayed out because it served only a connection's second and later requests, and the target's clients open a new one each time.
With `?pollen=1` no loop would do: writing the answer takes 37%, and four proofs 34%, mostly to verify them. Caching those
[would leak](door-tickets.md). Both were [cut later](roofline.md#what-each-change-gains).

## Roofline of a target hand-in

Estimated from profiles of a real relay:

| step | each | times | µs |
|---|---|---|---|
| accept, read, write, close | 90 µs | 2, with the collect | 180 |
| signature check | 53 µs | 2.4 | 130 |
| proof, built and verified | 8 to 20 µs | 5 | 70 |
| in all | | | 380 |

At 1,650 a second that is 0.63 of a core, before custody, the mix and the collector. So connections are the largest part, and
each further collect costs a quarter more. The busiest relay does not fit well in one core on these terms.

## Bounds that were not

- Closing a connection did not end its goroutine, and it was no longer counted. A starved relay reached 29,000
  goroutines and 700 MB. Now closed ones count until they end, and past the bound the relay stops accepting.
  Starved at 3,440 hand-ins a second, four relays stayed under 195 MiB.
- A share of what is free does not work for memory that a slow client never gives back: twelve addresses in turn
  left 6 KB. Now the address that holds the most loses a connection. In `test/floods`, seven floods
  failed none of 871 honest hand-ins, and the relay peaked at 169 MiB.

## Overload

Two runs of `costbench -rows overload`, 8 s each without a proxy, at 2.6 and 2.9 times the sustained rate: 68% and 58% of that rate got
through, against a goal of 80%. The worst fork took 8.5 s and 1.7 s, against 0.5 s when calm. The slow one most likely waited in the
kernel for a connection, where nothing goes first. That is the price of the bound. After the first run 10 MB were still in custody
30 s later, for no known cause; the second freed all in 7 s.
