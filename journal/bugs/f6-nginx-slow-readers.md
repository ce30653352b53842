# F6: behind the nginx example, four slow readers shut every client out

**Found by** an independent test of the clients.

**How it showed.** Four addresses with 256 connections each read large answers slowly. Every honest hand-in got 503 for 80 s, with the relay idle.

**Cause.** The example forbids temporary files and had nginx's small buffers, so an unread answer kept its place in `max_conns`.

**Fix.** nginx buffers a whole answer in memory, and gives a stalled reader 15 s. Its limit on connections counts an IPv6 /48 as one client, which no test covers.

**Cost.** Up to 4 MiB of nginx's memory for an unread answer. Enough addresses can still use up `worker_connections`.

**Test.** `TestSlowReadersKeepNoPlaceAtTheRelay` (test/nginx).
