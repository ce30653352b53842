# One change of protocol: named fields and typed errors

**Problem.** Most messages were CBOR arrays, so a peer refused one with a new field. New facts hid in a receipt's salt and in an empty head, or got a method of their own.
Errors were text. The simulated network handed the caller the handler's own error, so `errors.Is` saw things there that it never sees over TLS, and missed `ErrRefused`.
The branches for refusing peers in the homes and mirrors thus never ran in a simulation.

## Errors

A `peer.Code` is a string that is an error. It travels in the frame's method field, which replies did not use. Both networks build the answer with one function.
A refusal does not unwrap to its code. Otherwise a node that failed because a third was full would say that it was full itself.
Numbers in a central table were not built: each package would have had to register there.

## Fields

`BenchmarkTheMessagesOfAHopWithEightHeads` (hop) encodes and decodes a part and its reply. These are three alternating runs on a busy machine, with one thread:

| Encoding | Bytes | µs |
|---|---|---|
| arrays | 10,157 | 24.2, 27.4, 26.5 |
| Go's field names | 10,881 | 35.7, 36.2, 33.3 |
| one letter, zero values left out, and the receipt's time as a field | 10,360 | 31.1, 30.1, 30.9 |

So items of long lists have one-letter names, which costs a head 25 bytes and 0.6 µs at each hop. Other messages use Go's names, and polls leave zero values out.
A round's signatures now list their fields: a signature over the encoded struct would fail at any node that passed over a field.

Stored arrays keep a type of their own (`arrayStamp`, `arrayEntry`, `storedRow`). One decoder that fills any struct by position was weighed and dropped, since it would make the order of all fields a hidden format.
A block and a head's body stay arrays. They are signed or compared as bytes, and travel as bytes. A stream is a key of maps, where an unknown field could not be passed over.

## Mixed networks

Nodes offer `treepollen/3` and `treepollen/1`, and not `treepollen/2`. With that offered, d59e502 would take the handshake for a good one, and see only a closed connection.
As it is, it names the peer in its status and stops saying ready. Its log line blames the wrong side, which cannot be helped. b7e22d2 sees a peer that is down.

## Upgrades

`test/e2e` builds both releases once, and upgrades their networks all at once, node by node in four orders under hand-ins, and with parcels pending. In the last, one owner returns, one loses its disk and one
never returns, and with twelve relays every node is killed 14 times, from 10 ms to 1.9 s after its start. None lost a head.

One first failure was the test's: it expected a head to come out of d59e502's relays without a new crowd, as it does from those of b7e22d2, which published heads themselves.
