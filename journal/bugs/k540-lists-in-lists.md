# K540: a peer's message of 4 MiB decoded to 508 MiB

**Found by** reading the peer protocol, and shown in a unit test of a reply to `almanac.follow`.

**Cause.** Each list was bounded, but not lists in lists. One byte can decode to a whole struct.

**Fix.** `peer.Parse` counts the elements of all lists before it decodes. A message may have 65,536, and one more for every 16 bytes. Requests, replies, stream messages and receipts go through it.

**Not done.** Handlers still check the caller's role after decoding. A relay can send as large a message to a method that is open to it, so only the bound helps.

**Test.** `TestListsInListsAreBoundedTogether` (peer).

**Cost.** One more pass over the headers of a message above 68 KiB. The worst reply now decodes to a thirteenth as much.
