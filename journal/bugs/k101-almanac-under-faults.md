# K101 to K105: the almanac under faults

An independent load tried the almanac on real processes: 9 relays in 3 zones, 3 auditors, and 87 popular old heads of a tiled, a static CT and
an RFC 6962 log. It verified every proof with its own code, mixed in forgeries, and counted signatures in the page files as plain bytes.

| Id | What happened | Fix |
|---|---|---|
| K101 | A wiped holder was ready with none of its pages, while busy relays went on acknowledging from them. That took silent holders, or auditors that were down or had just restarted. Disks that are replaced in turn could so have lost every placed copy. | It waits for silent holders, for a lease at most. It restores by contents that have no lease, and takes those from its neighbours if no auditor answers. |
| K102 | A bound head with other signature bytes went up. Such a tag counts against no budget, and once relays folded bound heads after six hours, public heads could carry one too. | A verified head matches by its identity and signers, as a settled one does. |
| K103 | An editor that reached no relay for a lease gave up all of its log's pages, though the relays still had them. | It gives up nothing while half of those it asks are silent. |
| K104 | After `data/almanac` was deleted, a running relay read from the deleted folder for good, and fetched its pages again and again. | A write opens the folder anew. Scrubbing goes straight on past a damaged page, and comes before restoring, which a quiet relay does only every two minutes. |
| K105 | After the loss of a zone, heads were acknowledged from a page with two copies until the next renewal, up to ten minutes later. | The editor renews once it sees more than f relays silent for 15 s. All pages had four copies after 94 s, in one run. |

## Options not taken

- **K101: stay unready until an auditor answers.** A relay's start would then depend on the auditors. Contents are signed, so any node can pass them on. A neighbour's lease is ignored.
- **K102: look up again after the signature check.** Every miss would cost a second read. The first look-up keeps its entry instead.
- **K105: let editors probe all holders.** That is a connection for each log and relay. The store's greetings already show a lost zone, within a minute.

## What held

No forgery was acknowledged and no proof was wrong, also with flipped, truncated, zeroed and swapped page files. After the window, with every auditor's disk
replaced and the logs dark, rivals of bound heads were proven everywhere within 2 s.

With parcels on beats, all relays were killed in the midst of 100 hand-ins a second, and two relays or a zone lost their disks for good. With 3, 5, 6, 7, 9 and 12 relays,
all 6,057 acknowledged heads reached an auditor.

## Wrong guesses

- 414 heads once seemed lost with a zone. The heirs had them: the load had a crowd at only one relay, and a round needed two.
- After K102's fix, a tag still went up. The relay had just started and had no pollen, so the ticket needed a receipt for its proof.
  Such a head now goes up as the page's copy, at the cost of one more signature check if the bytes differ. Test: `TestABoundHeadThatNeedsAReceiptGoesUpWithoutItsTag` (sim).

## The rest of K105: absent holders

A page still counted until its lease ended, whatever had become of its holders. A relay that had lost every other node acknowledged from its page for half an hour.

| Option | Result |
|---|---|
| Ask the holders at each hand-in. | Not built. It alone leaves no delay, but tells them which page a client's head is in. |
| Each relay probes its pages' holders. | Not built. A busy relay's pages are at all relays. |
| Go by the store's greetings or custody's leases. | Not built. They show a relay only its fellows and neighbours. |
| Shorter leases. | Not built. A renewal is a call for each log and relay. |
| Only require that an auditor is in reach. | Not built. It would pass the old test, and miss every loss beside living auditors. |
| A new roll: relays check in every 5 s, and auditors take the rolls of those 1, 2, 4, ... places on every 2 s (6f9cf6e, taken back in f08ec9a). | Each reply had a byte for each relay. With 900 relays an auditor's calls and bytes broke the growth test's bound, and two almanac tests failed. It also made `MayRecall` go by the roll, though a bound head needs no signature check either way; a change that was never merged undid that. |
| Use the roll that auditors already keep for their status, and name the absent in the replies to polls. | Chosen. No new periodic call, and no byte while nobody is absent. Otherwise a poll has a sum each way, and a bit for each relay when the list changes. |

The mean auditor in `TestANodesLoadGrowsFarSlowerThanTheNetwork`, one run each:

| Relays | Calls a second, before | after | Bytes a second, before | after |
|---|---|---|---|---|
| 50 | 35.1 | 35.1 | 20,107 | 20,139 |
| 400 | 41.2 | 41.2 | 25,761 | 25,755 |
| 900 | not run | 56.0 | 1.92 times those with 50, in an earlier run | 38,560: 1.92 times |

In those runs no auditor took a relay for absent after the first 20 s. In `two-cores/almanac`, which replaces every disk within 24 s, 236 to 286 of about 1,980 checked heads stayed only in pages, against 398 to 488 before (three runs each, alternately).
Without faults, 12 relays and 5 auditors with a day of history took 300 hand-ins a second on three cores. A hand-in cost 2.98, 4.03 and 3.48 ms before, and 2.85, 3.60 and 3.24 ms after. Clients let go of 65 to 66% of heads at once in all six runs.

| Part | Test (sim) that fails ten runs of ten without it |
|---|---|
| The door counts holders. | `TestNoHeadIsAcknowledgedFromAPageThatHasLostItsHolders`, `TestTheDoorNoticesLostHoldersWithoutTheEditor` |
| A relay asks for the contents when another returns. Under newer ones, a holder without the page may owe nothing. That is one small call at each relay with an almanac. | `TestAQuietRelayDoesNotCountHoldersThatAreBackWithoutThePage` |

**Why 30 s twice.** In a large network a healthy relay's sighting can be 21 s old. Shorter times would turn pages off under overload, which adds to it.

**K151.** The extra round after a return made `TestAQuietHolderMendsAPageInTheRoundThatFindsItsDamage` fail 15 runs of 100, against none before. Scrubbing stopped at the end of a lap through the pages,
however many turns were due, so a quiet relay could take two minutes more to find damage. It now goes on into the next lap. Test: `TestScrubbingGoesOnPastTheEndOfALap` (library).

**Left, by reading.**

- Holders that were lost in the last 35 s still count, or in the last minute on the word of an auditor that has fallen silent since.
- A relay may rest for up to 30 s before it asks for the contents after a return.
- A wiped holder knows what it owes only from the contents. If its auditors have lost those too, it is not absent, while other relays may have them until their lease ends.
- The editor still replaces holders only at a renewal, or once it sees more than f silent. So a page can be of no use for ten minutes.
- In a partition, or without auditors, old heads now go up within a minute. What that costs at full size is not measured.
