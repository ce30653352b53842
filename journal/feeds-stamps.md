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

## The first version was far too generous

It had two lanes for each log, 128 heads an hour each, with the lane and the hour chosen by the publisher within an hour either
way. Two more allowances, for each peer and log, took heads that were over quota or had a bad stamp. Each number looked small.
I never multiplied them: 20 flooders × 16 logs × 2 lanes × 192 × 3 or more hours is over 350,000 heads, all allowed at once.

The first run of 480 processes on one machine showed it. Half of a quiet relay's CPU went to sweeps, the machine was saturated,
and the run was stopped unfinished. Two effects made it worse than the product suggests:

- Each node had accepted a different part of the flood, so every visit of the tour listed unknown keys and fetched them.
- The allowances for each peer then let those heads in after all, 480 times over.

Reading the mix at that point showed a third hole. Any relay may ask any other to publish, and each sender could use a quarter
of the publisher's quota. Four flooders could have spent every honest relay's quota, under honest stamps.

## The second version

- The reader picks the lane. Only the log can make a head that is current, so replay cannot use that lane.
- All logs share one old lane, of 64 heads an hour at 400 relays.
- The reader counts by its own clock, unless it was really away. That also makes a wrong clock on either side harmless.
- The allowances for each peer are gone. A head whose stamp cannot be checked is taken from auditors only.
- A stranger may use 2 heads of a publisher's old lane, so 20 flooders leave 24 of the 64.

Flooders can now publish 20 × 96 = 1,920 heads an hour, and launder 20 × 380 × 2 = 15,200.

A head first met inside evidence has no stamp. Storing it as an ordinary entry would have kept the stamped copy from being
passed on. It is stored unlisted, and a stamped copy replaces it.

## What is left

- A flooder could stamp a fork with a quota that it had spent only at the auditors. That has [its own story](burying.md).
- Hundreds of old heads at one relay of a large network drain slowly, because each publisher takes two.
- A node on an empty disk has missed every hour, so its steady peers can each send it a window's worth.
