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

**Full relays beside a lost auditor (K133).** With one auditor of three down and a `disk_budget` of 4 MiB, a relay answered only `retry` after about 230 heads of 20 KB. It was ready and named no problem.
It took heads again once the auditor was back. A receipt needs that room, so it still answers `retry`, but its `problem` now says why. `TestFullRelaysBesideALostAuditorTakeHeadsOrSayWhyNot` (sim) checks that.

**A test that had gone slack.** `expectCopies` counted three copies at any nodes, which the relays now always supply. It wants three auditors again.
