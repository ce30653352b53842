# Six gaps in the first version of the one store

Each was suspected from the code, and then shown by a test in `home/gaps_test.go` or `home/liars_test.go`. The simulations, and a run of real
processes under 36 faults, had passed with all six.

| Gap | Seen | Fix | Cost |
|---|---|---|---|
| A relay without room was complete all the same | With one auditor and nine relays, disks were replaced in turn under a quarter of the budget. All said ready, and 64 of 260 heads were lost. | Beside under three auditors, such a relay is not ready. | It fetches what it refused again, after each rest. |
| A skipped serial voided every mark | The keeper signed twice and pushed once, beside a dead auditor. Nobody could vouch, so no node became ready. | A lapsed mark counts while the silent are too few to have been all honest holders. | 256 bytes |
| A lost auditor's outbox went nowhere | Among three auditors there is no stand-in, so nobody had cause to compare. The head stayed on two disks until the review, 3 to 6 hours later. | Losing an auditor is a cause. | One comparison |
| A relay could be a shard's only source | It sent a full page every 8 s, and the pulls from auditors gave way to it. | Pulls give way only to an auditor. | Two relays may bring the same page. |
| A stamp left out the time | A liar dated a head to 1970, and a new disk dropped it at its next sweep. | The stamp has the time. | About 10 bytes a record |
| Unstamped heads could fill a relay | A liar brought an honest log's old heads, and that log's next unproven head got no receipt. | A complete relay takes them only into the first sixth of that room. | Beyond that they come through an auditor. |

**Not chosen.** Keeping the whole mark over a missed edition would let a node be complete without hearing anyone who held its shard meanwhile.
Dating a relay's record anew on arrival would let two relays pass it back and forth for good.

**Left.** A liar can still fill a relay during that relay's refill, at 100 heads a second. Auditors take unstamped heads without a bound (K132):
`TestARelayCannotBringAnAuditorUnstampedHeadsWithoutEnd` (home) is expected to fail. A plain bound would also turn away the last copies of heads whose stamps are void.
A relay does not fetch a proof from below its floor, so an unproven copy of such a head stays until the auditors have folded theirs.

**Why K132 stays.** This is by reading; no option was built. An auditor treats a head that a relay brings back like one from the road: it publishes it as unresolved, proves it if it can,
and folds it after the window. Each distinct head is kept once, so a liar can bring only as many as the logs have signed. Those that stay for good are the ones that cannot be proven, and any of them may be half of a fork.

| Option | Why not |
|---|---|
| A quota for each relay, or each log | After all homes have lost their disks, an honest relay brings the same records as a liar. What is over the quota may be a fork's last copy. |
| The same, only at a complete auditor | It can be complete while the one relay with a head is silent. |
| Wait for f+1 relays to bring a head | Two crashes can leave one honest holder beside f liars, who withhold it. |
| Refuse what the mirror proves consistent | That drops no fork, but bounds only heads that are folded anyway, and look-ups would lose heads that have a receipt. |
| A rate that falls with each head | It is still no bound, and delays an honest relay's fork past ten minutes. |

None would bound the auditor's disk either: the same liar can send the same heads up the road, as if clients had brought them, and promise 2 makes the auditor keep them.

**Full relays beside a lost auditor (K133).** With one auditor of three down and a `disk_budget` of 4 MiB, a relay answered only `retry` after about 230 heads of 20 KB. It was ready and named no problem.
It took heads again once the auditor was back. A receipt needs that room, so it still answers `retry`, but its `problem` now says why. `TestFullRelaysBesideALostAuditorTakeHeadsOrSayWhyNot` (sim) checks that.

**A test that had gone slack.** `expectCopies` counted three copies at any nodes, which the relays now always supply. It wants three auditors again.
