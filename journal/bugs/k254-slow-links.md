# K254: slow links collapsed under a backlog

**Found by** a test of a584703 on real processes.

**How it showed.** Links that carry the load at half their speed collapsed for up to seven minutes after a partition. An auditor on a slow link stayed unready for up to twelve.

**Cause.** Fixed deadlines took a full link for a dead peer. A connection ended after 10 s without a whole frame. The store gave a push or a greeting 3 s, then marked the holder down, and the same heads were sent again.

**Fix.** A connection's limits apply to each 16 KiB. `peer.Patient` renews a caller's limit while large frames move or earlier calls are answered. Socket buffers hide that from a writer, so the reader reports it.
The store's pulls, greetings and pushes to auditors use it, as do feeds and the fetching of hashes. `Keep` begins no push after 8 s, but ends none for that.

| One run each, on real processes | Partition of 150 s, 4 Mbit/s | Auditor down for 150 s, 2 Mbit/s |
|---|---|---|
| Only the connection and pulls, the first guess | backlog 6,874, and 9,275 four minutes later | unready after 300 s and 75 MB |
| The whole fix | 6,295, and then 787 | ready after 87 s and 21 MB |

**Test.** `TestAReplyThatKeepsArrivingIsNotSilence` (peer). It shows one connection, and not a network's collapse.

**Cost.** A relay that trickles can hold such a call for four times its limit. Pushes to relays keep their fixed limit, or a liar could delay receipts. A hung auditor is found later while its connection carries large frames.

**Left.** Other calls, such as custody's and the mirror's `Follow`, still have fixed limits.
