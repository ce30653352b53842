# F13: floods took a relay past 256 MiB

**Found by** an independent test of the clients. Counting what a connection really takes then showed a worse case.

**How it showed.** Twelve addresses replayed valid heads with tickets while there was no crowd, and twelve held 2,100 connections and large uploads open.
The relay peaked at 267 to 276 MiB. And 2,000 connections alone took it to between 320 and 573 MiB, if their headers had thousands of tiny fields, cookies,
query arguments or trailers, or made one field after another long.

**Cause.** Each bound was sized alone, and some counted too little. The HTTP server keeps each piece of a header in buffers of its own, which never shrink:
a connection took up to 315 KB, where 37 KiB were allowed for. A head in the pool takes about 800 bytes beside its own, and 500 were counted.
A hand-in that the full pool had turned away still got a ticket, which nothing could serve.

**Fix.** Of a header that is not short and plain, only what the relay reads is kept (`intake/header.go`). There are 1,280 connections, not 2,048. Closed connections may hold half as much
of the message memories. Hand-ins that found no room get no ticket. The pool counts 800 bytes, and has 48 MiB, so that it holds as many ordinary heads as before:
42,000, or over 20 s of the busiest of 60 relays at 2,000 hand-ins a second with no receipt at all. The first flood now peaks at 220 MiB, or 197 with cgo, and those of headers at 85 to 159.

An auditor had the same mistake with another HTTP server: such headers took it to 1,191 MiB. It now takes headers of 8 KiB, and counts twice as much for a connection.

With HTTPS, unfinished handshakes alone took a relay to 270 MiB: package tls gathers a certificate message of 256 KiB before it sees that it asked for none. A client may now send only 24 KiB of TLS
between two pieces of its requests (`intake/secure.go`), and that flood peaks at 194 MiB. An auditor's HTTPS port has no such bound; by estimate its 512 connections could take 256 MiB of its 1 GiB.

**What is left.** The bounds are still separate. At their very limits they add up to more than the collector is given:

| | MiB |
|---|---|
| connections | 55, or 88 with the longest URLs |
| large messages | 36, or 48 from hundreds of addresses |
| the pool | 30, or 48 from thousands of addresses |
| tickets | 32 |
| the store | up to 32 |

No flood has reached all of those at once. One that fills the pool and the tickets from 4,000 addresses, with no auditor, and then holds 2,500 uploads and long URLs open, peaks at 213 to 231 MiB, with or without HTTPS. Smaller tickets would lose those of the busiest relay's honest clients, and a smaller pool would not last through an outage.
Under the first flood the relay still collects garbage about five times a second, down from nearly twenty.

**Wrong guess.** That tickets counted too little for each head. They were right.

**Cost.** Past 1,280 connections, a slow one is closed or a new one waits. A long header is copied once more. Neither is measured. An auditor keeps 512 connections, not 1,024.

**Tests.** `TestUnfinishedHandshakesDoNotFillARelay` and `TestFloodsFromThousandsOfAddressesDoNotFillARelay` (test/floods), `TestFloodsTogetherDoNotFillARelay` (test/floods; 283 MiB before, 190 after), `TestHeadersOfTinyFieldsDoNotFillAnAuditor` (test/floods), `TestNoHeaderMakesAConnectionLarge` and `TestALongHeaderMeansWhatAShortOneDoes` (internal/relay/intake),
`TestAHandInThatTheFullPoolTurnsAwayGetsNoTicket` (internal/relay).

**Later,** the bounds became [shares of one limit](../door-and-admission.md#memory).
