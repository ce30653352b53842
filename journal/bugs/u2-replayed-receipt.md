# U2: a replayed receipt freed a head

**Found by** reading the design beside the code, and shown in the mix's simulation.

**How it showed.** A lying relay kept receipts, and gave them back when the same heads were offered again. The heads left custody, and reached no auditor. If their earlier copies were gone by then, they were lost.

**Cause.** A receipt named its head, but no offer and no time.

**Fix.** Each offer has a new nonce, and the receipt names the head and that nonce. So it was signed after the offer, counts however late it comes, and needs no clock.
No two offers share a nonce, so it links none. The price is that an entry can no longer give one receipt to many relays: each offer goes to the home, which signs a leaf for it.
`TestEachOfferOfAKeptHeadGetsItsOwnReceiptWithoutTheLog` (sim) and `replay_test.go` (mix) test it.

## The first fix, now deleted

The signed salt began with the time, and a relay treated a receipt that was over 30 s old as a lost road. Clocks may be wrong, so it learns how far each auditor's lags.
Any receipt can lower that figure. Only five roads of one head in a row, all with old receipts, can raise it.

**What was tried.** A nonce needs a new form of every hop's message, lets hops link a head's offers, and ends the sharing of one receipt among relays.
Asking the auditor for the time would show it which relay has the head. Accepting an old receipt after some offers fails in an outage, when only liars answer. So a road without a receipt begins the count anew.
At first a head waited in line for each of its five roads. With a long line that took minutes, in which no receipt counted. Now a few heads take their next road at once.
Taking only a receipt that was signed after its offer left, give or take a second, was built and undone. It stopped the early replay. But an entry gives one receipt to all relays for 5 s, so with no liar 1,000 hand-ins of 50 popular heads took 518 more roads, and each road may show a head's relay.
With a wrong clock, 4,992 of 6,000 heads had no receipt in time. A nonce could not be required while any hop may run an earlier release, since a liar would pose as one.

**What it left.** A replay within 30 s, which is no worse than losing the copies 30 s later. Liars on five roads in a row, about one offer in 100,000 at 400 relays. A relay whose clock is behind takes older ones, until it has had one new receipt from that auditor.

**Cost.** The salt has 80 random bits in place of 128. The format is the same, and 83d7ee1 verifies and passes on such receipts. Its own have no date, and count as a wrong clock: replays of them pass until the auditor is upgraded.
After a clock step, an auditor's receipts count for nothing until one head has had its five roads, one after the other.

In two paired runs of `two-cores/three-relays`, which steps clocks, on an overloaded machine, clients let go 36% and 37% of their heads within 20 s, against 52% and 44% before this and the other fixes of custody. The last head was out as soon.
