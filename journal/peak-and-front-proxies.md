# Why 5% of the peak's hand-ins were late

The full-scale peak acknowledged 94.6% within 2 s, and its report said 94,028 were offered a second. I set out to make the drivers
faster. But that figure is the mean of 10 s at 11,000 and 52 s at 110,000: they had offered all of it, at most 144 ms late.

The records put 99% of the late hand-ins at the five busiest relays. Relay 3 gave no answer to 42% of its 5,600 a second, so those
machines seem to take about 5,000. The busiest is asked for 16,500. What matters is how fast the excess moves on, and it moved slowly:

- A hand-in queued up to 1 s for a connection, and then waited 1 s for its answer. It was late before its first retry.
- A timeout closed the connection, and a new one took its place. So the limit on connections did not limit the relay's backlog,
  and the relay spent its core on handshakes and on clients that had left.

A request now queues for 100 ms, within its second, and keeps its connection until the relay answers. All drivers share 1,500
connections to a relay. `examples/nginx` does the same with `max_conns` and `proxy_ignore_client_abort`, and has no queue.
So this is a change to how a relay is deployed, and the relay itself is no faster.

## A model

This machine cannot delay packets, and its relays take 16,500 a second with ease. So I ran one driver of six against 400 stand-ins
with a sixth of a relay's capacity each: a queue behind 80 ms, three times the cost on a new connection, half the capacity at
attacked relays, and the busiest killed. The stand-ins are not committed.

| A relay's capacity | In time before | After | Connections opened, before and after |
|---|---|---|---|
| 7,000 a second | 96.1% | 100% | 21,300 and 6,600 |
| 5,000 | 93.4% | 100% | 26,300 and 5,800 |
| 4,000 | 90.6% | 99.999% in three runs; 29% in one, on two busy cores, with the driver 1.1 s late | 16,600 and 5,500 |
| 2,500 | | 99.93% | 6,500 after |

## Failing fast made the driver collapse

With six real relays, 16,500 a second at the busiest and a kill, two of six runs then collapsed, and none of six before the change.
Once the driver fell behind, its own connections looked busy, and rounds of retries through the `client` package took 55% of its time.
Hand-ins that no relay has answered now go round on the rig's own client. After a forced stall of 0.7 s, 98% were in time (two runs),
against 73% and 76% with the original driver. Three runs without a stall had all in time. A driver that is short of cores still collapses.
