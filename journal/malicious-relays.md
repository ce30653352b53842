# What the malicious relays found

The rig's relays were aimed at three honest ones in a network of 60 relays and 12 auditors, at 2,000 hand-ins a second. All
runs shared one 32-core machine with other work, so the latencies below show only large differences. Counts and CPU are firmer.

## Forging was the easy part

I expected 20,000 forged heads a second to be the hard case. It was not: a forger is cut off at its first deal or page, and its
address gets 429. That also hides everything else that it does, so replay and the lies got scenarios in which nobody forges.

One channel cannot cut anyone off. An honest custodian hands over parcels that it cannot read, so a forged head in one proves
nothing against it. One liar used that for 147,000 signature checks in 22 s, and kept its target at 46% of a core. The heir's
allowance counted bytes, and began with a whole disk share.

| Option | Outcome |
|---|---|
| Stop at a parcel's first forged head | Not built. Replayed heads cost as much, and a change of keys could lose honest ones. |
| Distrust parcels that one share opens | Not built. It would stop this rig's liar, and not three that collude. |
| **200 checks a second for each custodian, and 64 old heads an hour** | Chosen. An honest estate that is larger only takes longer. |

## Replay

| Product | Distinct heads | Median relay's CPU | Outcome |
|---|---|---|---|
| first quotas | 23,078 | 66% | It saturated the machine. Relays took up to 276 MiB, and 31% of hand-ins were never acknowledged. |
| [smaller quotas](feeds-stamps.md) | 6,155 | 26% | An old fork at a target, and four heads that targets had acknowledged, were not out after a minute. |
| and the narrow lane, and bounds at intake and heirs | 2,494 | 12% | All 43 forks were exposed, the worst in 6.6 s. |

The narrow lane alone, with 8 relays and one run each, took the median relay from 29% to 19% of a core and from 18 to 5 MiB of
disk. Leaving old entries to the sweep would have clogged the sure path, so the sweep passes them and keeps a second cursor.
Auditors do not slow their sweeps: they have no clients, and an old fork is among those entries.

The stuck heads had another cause. A relay acknowledged thousands of old heads an hour, and all publishers together would take
about 1,600 from it. It now answers `retry` past what it can get out.

One client's part of that was first 32 heads, then 128, because existing tests handed in 256 from one address. At 128, three
addresses and a busy relay's own clients spent it all, and the same old fork was stuck or late in three runs of four. It is 32 again,
and those tests use more clients, as a tagging log would.

## An auditor that never got a fork

In two runs, one or two auditors lacked a fork that all the others had. I took it for the machine's load, until the store
of one showed that the head had never been written. The ledger charged a publisher for each copy of a head, and copies from many peers
arrive together. Once an honest publisher looked spent, the reader skipped it for the hour. A liar could have done that on
purpose, with one head 256 times in a page. A head is now charged once, and a test repeats that page.

## Lying feeds

These were found by reading the sweep while writing the liar, and have a test and no run without the fix. A list of made-up keys
would have held every visitor for ever at full speed, and a stream could bring 4 MiB every 20 ms, since only entries were counted.
Keys that are listed and not given, and bytes, now have shares.

## What is left

- Old heads are shared out by address. Enough addresses still fill a relay's hour, and its clients must take old heads elsewhere.
- Clients' p99 at the targets rose to 114-146 ms in these runs. [That was mostly the shared machine](latency-under-attack.md).
- Logs without tiles have no narrow lane, because a relay cannot tell their old sizes from new ones.
