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

## What is left of K105

A page counts until its lease ends, whatever has become of its holders. A relay that had lost every other node still acknowledged from its page after five minutes, and no longer after the lease.
`TestNoHeadIsAcknowledgedFromAPageThatHasLostItsHolders` (sim) is expected to fail.
