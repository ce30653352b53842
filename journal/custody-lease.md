# The lease, and custody under ordinary traffic

## 12 s for 60

A fork whose relay was lost for good took 63 s to come out, nearly all of it the lease. The goal is 20 s, of which the mix needs up to 5.
`TestLeaseStudy` silences an owner and its first custodian among 40 simulated relays, at eight moments after an acknowledgement:

| Lease | Heirs have the heads after | An idle relay's calls a second |
|---|---|---|
| 8 s | 8.3 to 10.2 s | 6.3 |
| **12 s** | 11.7 to 14.3 s | 4.2 |
| 15 s | 14.6 to 17.3 s | 3.4 |
| 60 s | 54.8 to 63 s | 1.7 |

The two seconds beyond the lease are the probes of the two silent machines. 15 s misses the goal, and 12 s is the longest that can meet it.

The first figure of each row is also the shortest outage that shows a living relay's pending heads to its heirs. We have no data on real
outages, so they were weighed by kind:

| Outage | At 60 s | At 12 s |
|---|---|---|
| an upgrade or a reboot, with a clean stop | shown after 55 s | after 2 minutes, which the relay now asks for as it stops |
| a crash, restarted by systemd after 3 s | not shown | not shown |
| a power cut, a frozen machine or a partition of 12 to 55 s | not shown | shown |

The last row is the price. Heirs see no address, and in a network with traffic only the heads of the last few seconds. A keeper who minds sets a longer lease.

An epoch was a sixth of the lease. At 2 s each idle relay would sync four parcels a second, so it is now 6 s. A custodian that goes down
brings the next epoch forward.

## Ordinary traffic

Custody was built for a few new heads. Now every old head passes through it, and has its receipt after 1 to 3 s. An epoch resealed
all that were in flight. A client's small parcel now stays for 4 s whatever it holds, which tells its custodians nothing.

| Heads a second, simulated for 40 s | Bytes sent for each byte of heads, before | After | Most in custody |
|---|---|---|---|
| 4,000 | 1.47 | 1.14 | 8 MiB |
| 16,000 | 1.09 | 1.09 | 15 MiB |

At the higher rate parcels are large, and stayed already. An heir used to verify 200 heads a second for each custodian, and took 64 old
ones an hour: the busiest relay's estate would have taken days. Custodians now take turns, within an allowance of bytes.

When heads were allowed 64 KiB, a test of the largest found that its length wrapped to zero in two bytes, which ended the parcel there.
