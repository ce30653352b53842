# The almanac

After a network's first minutes, nearly every head that goes up is one that its homes already have, and each costs custody, the road and a ticket.
All figures are from a shared 32-core VM with a load average of 50 to 150, on three of its cores unless stated. Trust the shares more than the times.

## Pages against settled heads

The plainer rival is 6b7d259: a settled head of the whole window is found in the store without a signature check, and the mirror gives its proof.
Both were timed in turn, three times, on 300,000 heads of a log that gains 115 entries for each. Neither time has the network in it, and the rival was not run as a whole network.

| For each head | Pages | Settled heads |
|---|---|---|
| Find and prove | 29 to 31 µs | 63 to 78 µs |
| Verify and store | 33 to 37 µs | 157 to 167 µs |
| Disk | 355 bytes | 1,070 bytes |
| A busy relay, at 10,000 hand-ins a second (calculated) | 1.2 cores | 2.9 cores |
| A new quiet relay (calculated) | its promises: 4 s among 60 relays | a window of 1.5 million: 240 s, and twice its disk budget |

Pages won. Settled heads stay for what is too young for a page, and a relay folds them six hours after they came if it has their page.
At first any page that counted was enough for that. But a quiet relay then sent public heads up, with their clients' signature bytes.
A new relay still fetches the window from the feed.

## Choices

- **Pages are complete subtrees, and the contents cover the whole tree.** A page by runs of heads needs a proof of its own to the tip, which grows stale, and a pin in each mirror.
  With subtrees, the contents give every hash above the pages, and the mirror pins one size for each log.
- **One editor for each log.** The store's shards scatter neighbours, and a range can span millions of tiles, so nobody can scan for a page. The homes suggest heads instead.
- **Only repeats are suggested.** Binding every new head would add about 0.6 ms to a cold hand-in (calculated): six checks of each, and three rewrites.
  Both the editor and each relay act once the lack of a page has cost as much as the page.
- **Promises with a term, and no new kind of record.** The same question places a page, renews it, finds a lost disk and follows an edition. Two editors at once cannot make a holder drop a page.
- **The order goes by a model, not by popularity**, which would depend on clients' heads. So 350 MiB leaves 12% of the standard heads too old (calculated), where 10% was hoped for. Another 3 to 4% are too young.

## What failed

- Blocks first had only the hashes that no size cuts: 334 bytes a head, but 18 µs to read, nearly a signature check. With every branching hash they had 389 bytes.
  Leaving out those that one head gives cheaply makes 358 bytes and 13 µs.
- A new network's pages are sparse, so most reads found nothing. Look-ups took 3% of the relays' CPU. A byte for each head in memory now spares 19 of 20 such reads (calculated).
- The system's cache showed who had come. With pages out of it, a head took 0.18 ms just after another client had brought it, and else 0.35: the right guess in 92% of pairs.
  A fixed wait brings that to chance, and costs an acknowledgement 2 to 5 ms where custody took hundreds. It uses the kernel's timer, since Go's counts whole milliseconds from the end of the read.
- The first scenario broke promise 2: a fork's honest rival was acknowledged from a page, and no home had it to publish. Editors now publish those.
- A relay's rest between rounds grew with its first, slow round, up to 30 s. That is the likely cause of starts that took 20 s.

## Results

| 15 relays, 4 auditors, 600 a second | Proven at the door | CPU a hand-in |
|---|---|---|
| Cold, first minute, binding switched off | 25% | 4.10 and 3.57 ms |
| Cold, in turn with that, before the filter | 30% | 4.12 and 4.77 ms |
| Mature, default budget, before parcels had their beat | 85% | 3.54 ms |
| Mature, all 120 days | 96% | 1.12 ms |

The cold runs cannot tell a gain from a loss: the machine was overloaded, most of all in the run of 4.77 ms, which fell behind. Both runs with pages had the slower acknowledgements.
In a profile of a cold network of 60 relays, verifying and storing pages took 2.7% of the relays' CPU, and binding 0.8% of the auditors'.

With 8 relays and all 120 days at 9,000 a second on 11 cores, a hand-in cost 0.55 ms. The busiest relay was offered 3,300 a second on one core, was saturated, and reached 230 MiB; the worst fork took 19 s.
A third of its time was the almanac's. A second run was cut off while the load average was 255. So the goals of 0.3 ms and 10,000 a second on a core are missed:
four heads take 120 µs in the pages alone, of which 45 hashes each are the floor for a verified proof.

## The relays' copies of proven heads

Pages do not replace those, since most heads of a new network never repeat. Relays no longer check or copy a proof that an auditor has sent, which they only keep.
A record went from 55 to 76 µs and 13 KB of garbage to 44 to 58 µs and 6 KB. Over half of what is left is the signature check that every node owes before it stores a head.

## The checker

`expect.signatures` searches the stopped relays' disks for each followed head's signature. With holders that promise every page and restore none,
`scenarios/two-cores/almanac.toml` fails with heads at no relay.
