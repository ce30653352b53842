# A connection for each request

**Problem.** The target's clients open a connection for each hand-in and each collect. Accepting and closing them took more of a relay than its signature checks.

All figures are from an AMD EPYC VM whose other cores were busy. The row is `as-clients` of `costbench -rows settled -relays 4`: four settled heads with proofs, on a new connection.

| Change | Gain by itself |
|---|---|
| A socket joins Go's poller only when a call would block. It sets no option, its deadlines are no timers until then, and its calls bypass the scheduler. | From 84 to 51 µs, and from 11,600 to 18,700 a second on one core. One run each. |
| Smaller answers, and no allocation in a read or write | 48 µs, timed only together |
| `TCP_INFO` only for a connection that found the acceptor busy | 45 µs. In a network of 60 quiet relays, whose caches are cold, it had been 26 µs a hand-in. |
| A ticket's proof is verified once, against the pollen. The mirror had first built its own root and verified against that. | About 25 µs a hand-in, by that network's profile |
| One more acceptor for each four cores | Not timed alone. One, two and four cores served 20,300, 33,900 and 59,000 a second, at 48, 37 and 46 µs. |

Seven tenths of what is left is the kernel's, and on loopback that includes the client's side of each packet.
fasthttp's server stays. [A loop of our own](door-plain-server.md) could gain at most its share, which is under a tenth.

## Goals that are missed

- **10,000 a second with the target's heads.** That holds for settled heads only. With four relays and the almanac's first version, a core was full at about 2,000.
  The almanac took 30% of it, sockets 20%, and keeping other nodes' records 15%.
- **0.25 ms in a new network.** At 2,000 a second over 60 relays the door took about 0.5 ms, before the third and fourth change. A relay there has 33 hand-ins a second,
  and each step costs two or three times what it does in a loop.
- **Eight cores.** The load had only three cores left, and offered 27,000 a second. With kept-alive connections eight cores gave 3.2 times one. Neither shows the relay's limit.

## Not done

- Checking a head on the connection's own goroutine. The hand-offs are about 2% of the door's profile, and on one core the queue would never grow, so the door would not notice an overload.
- More connections for more cores. They follow `GOMEMLIMIT`, and a default that grew with the cores would break the bound of 256 MiB.
- A cheaper TLS. With 12 relays at 600 a second, HTTPS took the relays from 2.3 to 3.0 ms a hand-in, and the client from 10 to 15.5 KB. Half of a handshake is the hybrid key exchange.
  Dropping its post-quantum half would weaken the secrecy of a client's heads, and resumption would link its visits. Only the small first records went, since each was a write.

## Timing

`TestPendingHeadsTakeAsLongAsUnseenOnes`, on a real relay with the new sockets: medians of 1.333 ms for pending heads and 1.359 for unseen ones.
The pending one was the faster in 50.2% of pairs, where chance gives 50 ± 1.3.

A key's table stays in the processor's cache for a moment after a check. So I also probed directly after another hand-in, of the same head or of another, 2,000 times.
The same head was the faster in 49.5% of pairs with Ed25519, and in 47.8% with ECDSA, by the same margin of chance.
