# B7: one relay with an old directory made clients drop a forked head

**Fixed. Found by** an independent test of the clients.

**How it showed.** A relay had left the directory and kept running. Then a log changed its key. With that relay first in its list, the JavaScript example
refused every head, in every run. `pollinate` said `unknown-key` in a run that started there, and neither kept nor offered a forked head: 8 of 40 with five relays.

**Cause.** A refresh stopped at the first answer, also when it was asked because a key was unknown. [B2](b2-new-key-refused.md) and [Z4](z4-js-node-down.md) left that.
`pollinate` did not look again after a refusal. It made the same mistake with the heads that it fetched from logs.

**Fix.** For a head that does not open, the clients ask the round's relays one after another until it does. Go has `Client.OpenHeld` and `RefreshUntil` for that.
`pollinate` keeps the bytes of each file and each log's answer, since a log need not show a head twice.

**What failed.** A first version went on to the client's first address. Any log could then have sent all its clients to that one server, with a head
that never opens. So that address is still asked only if no relay answers. Making `Refresh` itself ask every relay would have shown each client to all of them at each start.

**What is left.** A Go program that copied the earlier example, with `Logs().OpenHeld` and `Refresh`, behaves as before until it calls `Client.OpenHeld`.
If every relay that answers has an old directory, the head is still refused.

**Cost.** A head that never opens costs a request to each of the round's relays, which shows them the client's address and serial, and no head. Each dead relay adds one timeout.

**Tests.** `TestPollinateLooksPastARelayWithAnOldDirectory` (cli), `TestOpenHeldAsksOnUntilTheHeadOpens` (client), `TestJavaScriptLooksPastARelayWithAnOldDirectory` (test/clients).
