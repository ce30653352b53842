# Old heads go to homes, and a receipt comes back

## How the ration came about

The first design sent every new head to every node, and each relay asked the log about any head that its mirror could not judge.
That is cheap while clients hold recent heads: a few thousand distinct ones exist, and nearly all are settled on arrival.
Old heads broke it twice. Each distinct one cost 480 verifications and 480 copies, and each cost the log a request from every
node. So relays were given a ration of old heads. The ration could then be spent by anybody, and each way of spending it
got a patch of its own: quotas by address, leftovers, gates, backlogs, dating of tags. There were 26 in the end, and a fork that was
old enough still waited behind honest heads that were as old.

## Why the rig did not show it

Its clients drew heads from a pool that the network had been seeded with, so that almost nothing was new and nothing was old.
Old heads appeared only in attack scenarios, where refusing them looked like success. With ages drawn as real clients have them,
the released binary acknowledged 13% of hand-ins and lost 21 of 40 forks ([honest traffic](honest-traffic.md)).
The lesson: a load generator encodes the designer's assumption, and then confirms it.

## What was deleted

The ration and its quotas, gate and leftovers; relays' requests to logs and their proof cache; relays as authors of feeds;
the broadcast of consistent old heads; crowds pooled among fixed senders; our own curve arithmetic, HTTP loop and `go:linkname`.

The product still grew, from about 30,000 lines to 37,000, and the constants in `relay`, `auditor` and `shared` number 547
against 328 in the old core (named constants, enumerations included; the two counts cover different folders). Tickets, rounds, homes, two more log APIs,
a client that follows the directory, `check` and a relay's page are all new. The aim of a smaller product was missed.

## Choices

| Question | Chosen | Rejected, and why |
|---|---|---|
| What is a range? | One tile of 256 entries, hashed to a place on the ring | Wide ranges put a busy log's recent sizes on one home. Single sizes make many homes fetch the same tile. |
| How are receipts signed? | One signature over a Merkle tree of a batch | A signature for each head costs a home as much as the check of the head. |
| How do they come back? | As replies to the sender's own call, which it repeats while any is owed (`hop`) | A call backwards needs a route and shows the origin. One reply for a whole batch lets a slow log hold up all others. |
| What does a home keep? | The head, with its proof beside it | Grafting proofs into the mirror makes the mirror grow with whatever clients bring. |
| Fewer than three auditors? | A few relays keep stamped copies | Refusing receipts stops a 3+1 network. One copy breaks promise 1. |
| Heads that cannot be judged? | Published in a lane of their own, at most 6,400 a second | With no bound, a slow log made all auditors verify everything, which made them slow, which left more unresolved. It did not recover. |

These were chosen by reasoning, except the last, which a run forced.

## One queue, three tries

Every hop has one `fair.Bound` and one `fair.Line`.

1. A sender could hold half of the free room. A few flooders left almost none.
2. A quarter. Better, but at 460 hand-ins a second heads wait 20 s for a round, and flooders with many addresses filled an
   attacked relay's pool between rounds. Honest forks got `retry`: one of 120 at 460/s, three at 140/s, two at 25/s.
3. A quarter, and a reserve that only senders who hold little may use. A unit test holds it. Those three runs were not repeated.

## What failed at full size

**A restarted auditor stayed unready for minutes.** In a run with 271 faults, 33 of 237 recoveries took over the minute
allowed, some over four. Readiness waited for the auditor's copies as a home, which takes as long as there are copies: beside 6 million heads,
evidence was there after 0.4 s and 243,000 copies after 60 s. Look-ups already knew how to pass by a home that is not restored, so
readiness no longer waits. My first guess, a 3 s call limit, was wrong or not enough: 30 s changed nothing.

**Heads that the small side of a partition had taken were not found two minutes after the heal.** Its three auditors had copies of all
80 arcs, and handed them over one arc and one round trip at a time. It was 3 of 4,357 sampled heads in one run and 1 in another. Now 16 arcs go at once.
The same faults at 2,500 hand-ins a second then passed; at 11,000 they were not run again.

**Under lasting overload, old heads lost to new ones.** A relay kept up to 8,192 heads of a log on the road. If the auditors
finish fewer than that in 8 s they drop the rest, with no regard to age, and a dropped head queued again behind all newer ones. Heads recovered from
custody were worse off, since they all counted as one client among thousands. On two saturated cores `small.toml` failed more often than not,
and after a power cut of all nodes some heads of the busiest relays were still waiting after three minutes. I first suspected split rounds, and read
that code for nothing. Giving each recovered head a turn of its own let a flood of them push a client's head back, and a test said so. What stayed:
such heads get every other turn, and a log's window shrinks while auditors drop its heads. With both, `small.toml` on two cores passed 4 of 7 runs, against 2 of 6 before: too few to call a gain. They were not measured
apart, or at full size, and `partition.toml` still fails, even alone on 32 cores (a fork 79 s after the heal, against 20). The window shrinks only when a third of the heads are dropped, so
the tail is still geometric, at 8 s a try. A [brake that follows delay](braking-the-road.md) has replaced that window.

**Look-ups denied heads around a partition.** A cut-off home answered for itself alone, and after the heal the copies were at stand-ins that nobody asked.
A look-up now needs three auditors' answers (or half of all) to deny a head, and for five minutes also asks those that have come back. A side that has a home and three
auditors can still deny a head receipted on the other: it cannot tell them from dead ones.
