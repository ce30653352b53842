# Fewer and cheaper signature checks

**Problem.** With the new road and store, `honest-logs` no longer kept up on 32 cores. Checking heads took 21% of the relays' time and 12% of the auditors', in a profile of all nodes on a busy machine.

| Change | Gain |
|---|---|
| A fixed-base table for each log's Ed25519 key, from curve25519-voi's own operations | A head takes 29 µs, against 48 with an expanded key and 56 to 80 with the standard library (`go test -bench Open -cpu 1 ./internal/machine/quickverify`, two runs each) |
| A published head with the very bytes of one that was just stored is not checked again. Each log keeps 32 such heads, where it kept 8. | Not measured alone. The two paths had taken about a tenth of the relays' time. |

The second holds only public heads, so it tells nothing of a client's.

## ECDSA

A P-256 key gets its multiples for each hexadecimal digit, as points of `filippo.io/nistec`. A head takes 59 µs, against 95 with the standard library (one run, 1,000 heads in turn).
A table by bytes would save about 14 µs more, by the profile. It would take 780 KB a key in place of 92, and a list of CT logs has over a hundred keys.
Half of the time is nistec's general addition, which also computes a doubling each time. Its cheaper one is not exported.

The tests build signatures backwards from a chosen point, so that sums meet infinity and their own table entries, and x passes the order.
`Head.Confirm` now opens the whole head again with the standard library, and so needs no code for each scheme. CIRCL already unpacks an ML-DSA key when it is parsed.

## What did not help

The one-core auditors were the limit, at 80% of their cores. A fifth of their time went to copying each other's old tiles, as each does once when its branch begins.
I guessed that a new network would have nothing to copy if it made those visits sooner. One run of `honest-logs` each, on 32 cores with the stores in memory and a little other work:

| Visits | Auditors' CPU for a hand-in | Seconds of copying and serving, in 15 s of all twelve |
|---|---|---|
| **In turn, a poll's interval apart** | 4.56 ms | 20.5 |
| In turn, with a rest of a quarter of the visit | 4.79 ms | 21.4 |
| All at once for 5 s, then in turn | 4.49 ms | 15.5 |

Neither is kept. By calculation, each auditor gains tiles faster than another may copy them, so a visit that starts under load hardly ends.

## No visits for a network's first auditors

On a shared disk the visits did more harm. Four minutes into a run, at a tenth of the load, they still took 14 of the auditors' 27 s of CPU, and the disk stood at its limit of 440 MB/s.
An auditor of the first edition, on its first disk, has lost nothing and taken over nothing, so it now owes no visits. Like any auditor, it takes its fellow homes' hashes before it is ready.
The copying then left the profile. The disk stays at its limit under the full load, now mostly by the relays' writes.

A backup from before an auditor's first cosignature passes for a first disk, as in T2. It lacked the hashes that only stand-ins had, until [K177](bugs/k177-far-stand-ins.md) was fixed.
A log that is added later still causes the visits.
