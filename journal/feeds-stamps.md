# Counting a flood against its publisher

## The problem

A malicious relay can replay real old heads that the network has never seen, 1,000 a second. They verify, a relay cannot judge
them, and one of them could be a fork. They must be bounded, while an honest relay's single old fork still arrives in seconds.

The starting idea was a narrow lane for each peer. That fails at the second hop. If every peer gets R heads a second, an honest
node next to a flooder passes on R from the flooder plus everything else, and so overflows its own lane at all of its followers.
The fork then queues behind the flood on every honest link. This was found by reasoning, before any code.

## Options

| Option | Why not |
|---|---|
| A rate for each peer | The second hop, as above. |
| Punish a peer that overflows its lane | Twenty flooders stay just under it, and their sum gets the honest nodes punished. |
| Wider lanes for entries with more hops | The flooder writes the hop count. |
| Old heads go only to auditors, directly | Breaks the rule that any honest path is enough. |
| Defer what is over quota to the sweep | Nothing is lost, but the sure path clogs instead of the quick one. |
| **The publisher signs a stamp; every node counts by publisher** | Chosen. |

A stamp costs 64 bytes and a second signature check for each new public head, which is about 1.5 a second. A replay past its
quota is dropped before any signature check. The stamp names the publisher to everyone, but the mix's study already gives the
attacker that.

## Holes found while designing it

- **Made-up hours.** Quotas are hourly, and a node that catches up must accept old hours. So a flooder could claim 336 hours'
  worth. A stamp's hour now counts only back to when the reader last had all of that peer's feed. Other hours are charged to
  the present one rather than refused, because an honest publisher with a wrong clock must still be heard.
- **Burying a head.** A flooder can put its own stamp on a fork, send it to the victim's neighbours, and overspend everywhere
  else. The honest copy then counts as a duplicate near the victim, and the flooder's copy as over quota at the auditors. So an
  auditor takes 4 over-quota entries an hour from each other peer. With 400 peers the buried head soon gets in.
- **A head first met inside evidence** has no stamp. Storing it as an ordinary entry would have blocked the stamped copy from
  being passed on. It is stored unlisted, and a stamped copy replaces it.

## What is left

A node on an empty disk has missed every hour, so its first peers can each send it a window's worth.
