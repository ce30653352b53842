# K286: a node that was down as its overlap ended was locked out

**Found by** an independent test of the directory's editions.

**How it showed.** A node had switched keys, and missed the edition that dropped its old one. No peer talked to it again.

**Cause.** It chose its certificate by its own edition, which still listed the old key.

**Fix.** Each end of a handshake names the key that it expects: the caller by a further ALPN name, the server by the name of a certificate authority. A node shows its new key to a peer that expects it. The names choose only what is shown; what is accepted is pinned as before. A caller of another protocol gets no such name, since it would then show no certificate and could not be known as foreign.

**Cost.** About 160 bytes in each handshake.

**Tests.** `TestANodeInItsOverlapTalksWithPeersBeforeAndAfterIt` (peer).
