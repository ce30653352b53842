# Fewer and cheaper signature checks

**Problem.** With the new road and store, `honest-logs` no longer kept up on 32 cores. Checking heads took 21% of the relays' time and 12% of the auditors', in a profile of all nodes on a busy machine.

| Change | Gain |
|---|---|
| A fixed-base table for each log's Ed25519 key, from curve25519-voi's own operations | A head takes 29 µs, against 48 with an expanded key and 56 to 80 with the standard library (`go test -bench Open -cpu 1 ./internal/shared/quickverify`, two runs each) |
| A published head with the very bytes of one that was just stored is not checked again. Each log keeps 32 such heads, where it kept 8. | Not measured alone. The two paths had taken about a tenth of the relays' time. |

The second holds only public heads, so it tells nothing of a client's. ECDSA has no tables yet.
