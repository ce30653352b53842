# Several relays behind one URL

The busiest site has 15% of all traffic, and could not spread it. With three relays behind a round-robin nginx, 12 of 12 clients lost their tickets,
auditors said that two of the relays take no hand-ins, and `check` passed. And the proxy, which names every client, could report a crowd at each relay and so close rounds.

## Counting them as one

Only the first way was built. The others were given up on reading the code.

| Way | For and against |
|---|---|
| **Only a site's first relay holds for others** | `Directory.After` and the shard tables name one relay of each site, so custody, the heartbeat and the store needed under 20 lines between them. A site has one place on the ring, so [the chances of custody](../docs/custody.md) are those of a network of sites, but for its further owners. |
| Each owner takes the first relay of each site that it meets | A site with ten relays would have ten chances of a place beside any owner. |
| A site as a third kind of kin in the quorums | Custody passes kin over only while others are left, so one site would get two shares whenever a key holder is down. Escrow gives every relay a share in any case. |
| A site's relays stand together on the ring | An applicant could choose its place by claiming a URL. |

The first relay is the first that is listed. The lowest place would draw large sites to the start of the ring, and the lowest name would move copies whenever a site grows.

With under three sites the rule cannot give three disks, so there every relay holds, and only crowds count by site. Three sites need two crowds for a round if they have more than three relays: with one, a proxy would still close rounds.

Directories of f30f5db8 open as they are. Parcels that it sealed among relays with one URL survive the upgrade, with one owner gone for good and one on an empty disk (`TestTheParcelsOfRelaysThatSharedAURLOutliveAnUpgrade`).
Their shard tables are signed, and may name two relays of a site until the next edition.

## Tickets and canaries

A ticket ends in 40 bits of a hash of its relay's name and its own random part. So the relay that gets it asks only the issuer, and a made-up ticket costs no call.
Asking all would show tickets to a relay that only claims the URL. Nothing of the client goes along.

A peer may make 1,000 calls a second, which a cold site's collects would pass. So the tickets that wait for one relay share a call: 1,000 at once take at most ten. One client has at most 32 waiting.
The first version slept after each call, and so outlived its relay. The simulation showed that at once.

A canary goes on to the relay that it names. One canary for the whole site would have been less code at the relay, but a relay that drops would then lose only every third, and never two in a row.

## Restarts

Three relays restart in turn, under about 100 hand-ins a second with a new head in each. Clients make one try.

| | Hand-ins that failed |
|---|---|
| nginx tries a second relay after an error or 503 | 0 of 385 |
| nginx with its defaults | 12 of 449, all `retry` from a relay that was starting |
| The same, and a site's relay holds hand-ins in its first 3 s | 0 of 1,168, in three runs |

The example keeps the second try, for a start that takes longer and for a connection that closes just as it is used.

## Capacity

`costbench -rows site,site-cold -behind N -relays 7 -duration 8s`, with 6 hours of history in the first row. There were only three cores, so the site's relays shared one,
and signals stopped each for all but 9 ms in 40. Each then used 0.10 to 0.12 of a core. One and three ran in turn.

| Hand-ins a second | One relay | Three | Ratio |
|---|---|---|---|
| Mature | 831, 763, 868 | 2,138, 2,075, 2,780 | 2.6, 2.7, 3.2 |
| Cold | 225, 272, 265 | 568, 649, 545 | 2.5, 2.4, 2.1 |

With larger slices the ratios were 1.4 to 2.4. The two cores of nginx, the clients and the other nodes were probably full then: even in the cold runs above they were only 19 to 29% idle.
A cold site also passes on two collects of three. It has not been measured with a whole core for each relay.

## What `check` sees of slowness

Wrong guess: that timing 40 hand-ins would do. On a kept connection they took 96 and 214 ms at a starved relay that answered a twentieth of its clients. Those probably waited to be accepted, so each hand-in now has a new connection.
In one run on full cores that still passed, perhaps because the starving had ended. In a cleaner one, with a relay on about a tenth of a core, the median was 736 ms and `check` failed.
The relay's own histogram begins after the accept, and said 0.2 to 0.3 s in that run. So the rule `RelayIsSlow` misses that wait too.

The other blind spot is the reverse. `check` has only public heads, and a relay answers those first. A public figure would show how busy a relay is, so `--metrics` reads the private port.

## A lost zone

At the peak, with the busiest relay and a zone dead, 3.9% of the rig's hand-ins got no acknowledgement. Its clients know four relays, drawn by popularity, and by calculation 2.0% have only dead ones. The other half is not explained.

The product's clients drew eight evenly, which one zone of three stops once in 6,600 rounds, but a zone with 80% of the relays in one round of six. Now each next relay is in another zone if a few draws find one.
Always taking another zone would give every second try to a liar that names a rare one. So the second try has 4 draws, and each later one twice as many. A client that names its own relays is left with them (K216).

## The switch of protocols

`TestASwitchAtAnAgreedTimeLosesNothing` takes 12 relays and 3 auditors from the f30f5db8 program to this one, on three cores, under 200 hand-ins a second. Each has a new head, and one in 400 a fork.
Clients make one try. Afterwards every acknowledged head must be judged, and every acknowledged fork proven. None was lost. The first run is of 44a54d2a, and the others of 9ea1a4dc.

| Nodes restart | No relay acknowledged for | The last failure came after | Failed |
|---|---|---|---|
| at once | 1.0, 0.8, 0.9 s | 1.1, 1.4, 1.4 s | 208, 214, 216 |
| over ten seconds | 0.2, 0.2, 0.3 s | 10.3, 10.4, 9.5 s | 652, 502, 575 |

The stores were under a minute old. Large ones take longer to migrate, which this does not show.
