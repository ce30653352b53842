# Overload and floods at intake

A relay has one core. Past its capacity it should say "retry" quickly, keep 80% of its best rate of new
heads, and keep answering settled ones.

## Why a gate with its own worker

A semaphore around the signature check does nothing on one core. The holder runs to the end, so nobody ever
waits there, and the real queue is in the scheduler and the sockets, where it cannot be seen or shortened.
So checks run on a worker, and requests wait in a queue that has a bound and takes addresses in turn.

The worker has to step aside for the network. `runtime.Gosched` cannot do that, since Go polls sockets only
when nothing can run or every 10 ms, and a short sleep can last a millisecond. It waits on a pipe instead,
which the same poll serves.

## What was measured

`costbench -rows overload` offers three times the best rate, through up to 3,000 connections. The last
column is the median answer time for settled heads meanwhile. The first three rows are short runs on a busy
machine, with no relay behind intake.

| version | best a second | share that gets through | settled |
|---|---|---|---|
| net/http; the worker pauses until the network is served | 18,700 | 0.06 | 42 ms |
| fasthttp; the same | 20,800 | 0.06 | 35 ms |
| the pause ends after 0.5 ms | 16,300 | 0.27 to 0.51 | 83 ms |
| the same, in a real relay | 4,300 to 6,500 | 0.33 to 0.51 | 150 ms |
| a pause of 2 ms, a shorter queue once it stands, and a load that reuses its newest connection (71db204) | 3,700 to 6,000 | 0.23 to 0.53 | 31 ms |

My first version was a plain livelock: the network always had more to say "retry" to, so the worker hardly
ran. Bounding the pause fixed that. But these versions all miss 80%, and I had guessed wrong about why
a "retry" is cheap. It skips the signature, yet reading and answering the request took about 30 µs in a real
relay with many connections, against about 200 µs for a new head. Two refusals for each head taken then
leave 65% at best. In the profile of the last row, look-ups in the store took 21% and the gate's worker 11%.
The relay also reached 277 MiB in the worst run.

## Sharing

Queues and memory use one rule: an address may take more only if that leaves as much free as it then
holds. A fixed cap for each address would have to be small to matter, and would turn away a busy site
behind one address. This gives it half, and always leaves room for the next.

The connection limit closes a stale connection of the address that has the most, and never refuses a new
one. Refusing would let whoever came first keep everyone out.

A 429 by address alone punishes the flooder's neighbours, who compete with it for the trickle that is
still allowed. So heads in the table are always answered, and a connection that has sent nothing bad has a
second allowance that the flooder's connections cannot spend. A flooder that reconnects for each request, or
shares a proxy's connections, still defeats that for its neighbours' new heads.

## On fresh networks

The shares above are biased down, because the overload ran on a relay that still had the earlier load's heads to mix.
Each load now gets a network of its own. With four heads a hand-in, 0.64, 0.90 and 1.18 of the best rate got through
(07d1ae1), and 0.60, 0.84 and 1.03 with a pause of 1 ms and paced background work (8b0e469). The runs alternated, and
differ more among themselves than the versions do. With one head a hand-in the share is 0.56 (one run), for the reason
given above: a "retry" costs too large a part of a head.

## Back-pressure

The runs below are on a busy machine, 2 s a load, three runs each. With 3,000 connections open a "retry" took 30 to
45 µs, half of it in the kernel, against about 80 µs for a new head. For 80% it may cost 9% of a hand-in, and the write
alone costs more. So a relay cannot both answer everything and reach the goal with single heads.

| version | 4 heads, 3,000 connections | 1 head, 3,000 | 4 heads, 1,500 |
|---|---|---|---|
| before | 0.60 to 0.90 | 0.42 to 1.09 | |
| at most 6,000 retries a second, and the rest wait for theirs (not committed) | 0.42 to 0.49 | 0.27 to 0.43 | |
| before, with the benchmark's connections kept from its warm-up | 0.57 to 0.78 | 0.40 to 0.69 | |
| a queue of 4,096 heads that is never shortened | 0.33 to 0.83 | 0.84 to 1.16 | |
| 6,144 heads (b588e69) | 0.63 to 0.76 | 0.81 to 0.98 | 1.10 to 1.54 |

I expected holding retries back to help. It made the load open all its connections, whose cold buffers made each
answer dearer, and a request that waits anyway may as well wait to be served.

Now the queue is longer than the example proxy's 1,500 connections can fill with ordinary hand-ins, and the proxy says
"retry". A share above 1 shows that the 64 connections which measure the best rate do not quite reach it. The price:

- An acknowledgement takes about 400 ms in an overload.
- A full proxy turns settled heads away too. The benchmark sends those on connections of their own, so it does not show that.
  `limit_conn` keeps one address from doing it.
- With more connections than the queue holds, the relay says "retry" itself and misses the goal, as before.

## Whose unread heads are kept

A fixed share for each client let about 25 addresses fill the store. Evicting from whoever holds most fails too, on paper:
thousands of flooders hold two heads each, and the victim holds four. What tells them apart is what they have sent. So each
head gets a turn on its client's own clock, as in fair queueing, and the latest turn gives way. A copy with an earlier turn
replaces the kept one, because a forking log can hand in its victim's head first.

My first test expected a victim's six heads to pass 5,000 flooders ten seconds into their flood. They did not: the store was full
of the flooders' first two. That is fair shares, so I doubled the store. To push out a client's n-th place now takes
16,384/n addresses: 4,096 for four small heads, and about 1,000 for one of 8 KiB.

A small hand-in that gets 429 is kept too, in case it is from the flooder's neighbour. Both have one clock, so a flood of
small hand-ins from the victim's own address still buries it.

## A benchmark that answers everything

The shares near 1 above did not measure the goal. The modelled proxy dropped the excess untimed and for free, 64 connections
understated the best rate, and 2 s showed nothing of memory. Now:

- The best rate is the highest on 128, 512 or 1,400 connections, however slow the answers. An overload that beats it runs again at three times its own rate.
- Every hand-in is sent, to the relay or to a real nginx with the example's files, and timed from when it was due. What a server
  has not caught up with 2 s after the end is reported as never answered.
- Rates are those of seconds 1 to 3, before new heads fill the pool. The flood lasts ten times `-duration`, for memory and for the answers after that.

Commit 45cf0eb, three runs. The first three rows ran side by side on a 32-core machine, with `-duration 2s`. The last had it alone, with `-load-cores 11 -duration 1s`.

| row | share that gets through | p99 of "retry", seconds 1 to 3 | the same, whole flood | peak memory |
|---|---|---|---|---|
| `overload` | 0.34, 0.47, 0.48 | 29 to 61 ms | 42 to 729 ms | 196 MiB |
| `overload-nginx` | 0.75, 0.82, 0.90 | 2 to 3 ms | 526 to 585 ms | 197 MiB |
| `overload-single-nginx` | 0.66, 0.74, 0.98 | 4 to 50 ms | 6 to 209 ms | 196 MiB |
| `overload-settled-nginx` | 0.59, 0.62, 0.52 | 2 to 4 ms | 8 to 12 ms | 66 MiB |

So the goal is missed, but for the median of `overload-nginx`. On six shared cores, 3adac0b got 0.40 and 0.37 in `overload`, and
53b5b18 got 0.66 between those runs. With single or settled heads and no proxy, a relay cannot even answer three times its best rate.

Six quiet runs on later code gave 0.20 to 0.83, 0.81 to 0.97, 0.66 to 0.94 and 0.52 to 0.64, in the table's order. In both sets of three the
first row was worst in a machine's first run and best in its third, and we do not know why.

For 80% a "retry" may cost 9% of a hand-in, 11 to 15 µs with four new heads. It fell from 30 to 45 µs to about 19, of which
the read and the write are 11. Behind nginx the relay refuses nothing until its pool is full, and still loses: a settled hand-in takes 25 µs
on 1,500 connections against 13 to 16 at best. I suspect cold sockets and the waking of idle nginx workers. Reconnecting was 3% with single new heads.
Once the pool is full, a head waits for its check before it gets "retry", which is the slow tail above.

| change | why |
|---|---|
| Idle connections are swept, and have no deadlines | With 6,000 timers, adjusting them took 4% of the core. |
| The worker pauses for up to 4 ms, not 1 | Refusals queued in their sockets: a median of 158 ms at first and 2.9 s in all, against 17 and 60 ms (one run each). The share fell from 0.64 to 0.56. |
| A job takes at least four places | Single heads held all connections, and none was ever told "retry". This too lowers the share without a proxy. |
| Not kept: a small job skips an empty queue (6d0d6f5) | The gate costs 7% of a single head, but a saturated relay's queue is never empty. Skipping it anyway would put the backlog in front of settled heads. |
| Not built: refusing before the body is parsed | Parsing and hashing are under 2 µs, and a fork has to get out whatever the answer. |
| Not built: clients that remember `Retry-After` | The excess is many clients with one hand-in each, and each already goes to its next relay. |

## The spread without a proxy

The share is a small difference of large numbers. If a hand-in costs c and a "retry" t, then (1 − 3t/c) ÷ (1 − t/c) gets through: 0.84 for 250 and 19 µs. But the best rate and the
overload are measured at different times, and the host's speed [changes by up to a half](new-heads-on-one-core.md#the-fourth-round). If all work takes a fifth longer in the overload, the same sum gives 0.66, and publishing,
whose rate is fixed, takes more away. Four runs in a row had best rates of 5,224, 4,196, 3,652 and 4,162 a second, and the first had by far the worst share, 0.33. I had suspected the first use of
a VM's memory, but a page fault costs 2.5 µs, or 0.1 s for all that the relay takes.

Keeping unread heads in a tree, and not a sorted slice, took that work from 4.4 to 3.7% of the core (one profile each). Over half of a "retry" is the kernel, which on loopback also runs the client's end of the connection.

Behind nginx, 70% of a settled hand-in is the kernel. To tell the proxy's cost from the overload's, those rows now also measure the best rate through nginx. The goal is still judged against the rate without it.

Cheaper heads made the goal harder. With one new head behind nginx, 11,300 to 12,200 a second now get through, where 8,800 to 10,200 did. But the best rate rose further, and the share fell from 0.87 to 0.75 (medians of three, not in turn).

It happened again when the check got cheaper (f0f280a). With no proxy the best rate rose to about 7,100 hand-ins a second and the share was 0.37 to 0.55. Behind nginx,
5,500 to 6,900 hand-ins of four new heads got through, which is 0.76 to 1.00.
