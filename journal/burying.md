# Burying a fork under a spent quota

**Problem.** Every node counts a head against the relay that stamped it. A liar can spend its quota at the auditors alone, and
then show relays a fork under its stamp. Relays take it and call it settled, the victim's relay lets go of it, and every auditor
declines it for good. We had listed this as a race that the liar must win against gossip. It was no race: auditors take replays
at full speed and relays through the narrow lane, so their counts stay apart. A simulated liar succeeded in every run.

| Option | Outcome |
|---|---|
| Auditors take what honest relays hold, whatever the quota | Not built. A liar can give each relay other heads, so the flood would multiply by the number of relays. |
| Relays take another relay's old heads only 2 minutes late (`7346e20`) | Stops a liar that learns of the fork from the mix. But the log can give it the fork first: with a head start of 10 minutes it was buried in three runs of three. Kept, since it also cuts the work of a replay. |
| A relay puts its own stamp on what it takes late | Not built. A liar could spend every honest quota. |
| **Hearsay** (`8749055`, `6116991`) | Chosen. An old head from a relay settles only once an auditor has it, and counts as never seen until then. So it gets the throttles and shares of any new head, and an honest stamp. |

## Two holes in the first fix

A review found both, and `hostile.TestAForkCannotBeBuriedUnderASpentQuota` now has them.

- **Small networks.** I tied hearsay to the condition for taking heads late, which needs three auditors, and gave the test's
  network a third. With two, as in the README's example, nothing had changed. Hearsay now needs one auditor that answers.
- **Current heads.** To save signature checks, a node skipped every entry whose publisher had spent its old lane, since no honest
  relay does. So a relay that only replayed also buried any current head that the mix asked it to publish. A run with random
  faults lost three acknowledged heads this way. The shortcut now applies to old sizes only.

A liar could also spend its current lane, with the help of a colluding or very fast log. So every head that a relay cannot
judge is now hearsay (`9519d45`). Only a unit test shows that: in a simulation, gossip spent the relays' accounts too, and the
fork got out without the fix. The wider rule at first counted a head twice against its log when it was stamped again.

## And two in the second

The last review, by someone who had seen none of this, found both in simulation. No scenario of the rig had shown either.

- **A split view.** "Cannot judge" was still too narrow. A log can show the liar's followers a branch of their own, so that its head is
  consistent there, and it settled with no auditor holding it. We had widened the rule three times, one case at a time, where the
  reason covers every case: a relay's word never shows that an auditor has a head. Now every head from a relay is hearsay.
- **Auditors remembered what they had declined**, by key, and so their sweeps passed over the copy with the honest stamp. Only a stream
  brought it. With the auditors that follow the publishers down, the fork stayed buried in 7 of 66 runs, and in none of 84 once
  auditors forgot. They now fetch a flood's entries once from each peer, which is the cost that the memory had been added to save.

The repeated check then found that hearsay still *covered* heads, itself among them. So an over-budget log's hearsay was dropped as
a tag instead of being stamped again, and relays that had polled it did not publish it. The test for hearsay had been added at
the callers, one by one. It now sits in the judge's `Covers` and `HoldsTree`, where all of them pass.

That fix had a price, which the next check found: a liar's hearsay could hold the place of the log's newest tree, so that nothing covered
that tree's tags, and 171 of 300 reached relays' feeds. Letting any of a tree's first four heads cover it stopped one liar's head, and
five got 98 to 141 tags out. Now a confirmed head also takes the place of hearsay, and all 300 tags are refused in each of those cases.

Each of five checks in a row found something in this one mechanism. A sixth found no buried fork and no leak, but that a liar now makes a public tag
the common head a little more often (441 of 587 refusals, against 421). We would next model it: few rules, one liar, every order of events.

## A search in place of reviews

`sim.TestLiarsBuryNothing` lets a log and one or two liars make 20 random moves among restarts, lost disks and hand-ins. Its first version
failed in 2 of 24 seeds. Once it ended by handing in every head that the log had signed, it failed in 10 of 36, after six reviews.

| Hole | Fix |
|---|---|
| The liar spends its quota at all auditors but one. That one confirms the fork, and the others decline it even from that auditor. | Auditors take whatever another auditor has. |
| Evidence is keyed by its first head. Relays get X against Y, auditors X against Z, and the relays settle Y. | A head from inside evidence is hearsay too, and so is one that conflicts with the mirror: one exception less. |
| With that fixed, the same two pieces keep Y at a single auditor (2 of 48 seeds). | An auditor publishes the second head of each piece. |
| A starting relay is out of touch until its first stream answers, so it believes a liar that answers first. | It believes relays only after 2 minutes with no answer from any auditor, and asks other auditors than its own. |

For the first hole we weighed three ways, and built one.

| Option | Why or why not |
|---|---|
| Unresolved hearsay never settles | The relay that took a head would end up publishing it, and so give away where a tag went. |
| An auditor stamps what the log fails to prove | No larger flood while logs answer. But a liar can queue that question behind minutes of others, and one auditor has the fork meanwhile. |
| **Auditors take all from auditors** | One condition. A liar that times it well gets its quota once for each auditor: by calculation 150,000 old heads an hour from 20 liars at 80 auditors, not 1,900. |

Naming evidence by both heads would have closed the second and third. But then each node would fetch, from every peer, each piece that it has declined.

Never believing relays would be simpler still. But with all auditors gone each relay would stamp every current head, and a log that signs
each second would use up those quotas from 11 relays on.

## Does the search find what we know?

At first it did not: with hearsay switched off it failed in only 2 of 21 seeds, and it missed the split view in all of 60. More moves
made it worse. Any other fork's evidence gives a view away, and an auditor's restart gives a liar a third of its quota back. So now some
plots are short, some have no forks but views, and some spare the auditors. Clients lean to a relay that has settled their head.

| Fix undone | Seeds that fail |
|---|---|
| No hearsay at all | 9 of 30 |
| Hearsay only for old heads | 5 of 30 |
| Hearsay only with three auditors | 4 of 30 |
| Hearsay only for heads that the relay cannot judge | 2 of 45 |
| Hearsay stands for its tree in `HoldsTree` | 2 of 45 |
| Hearsay keeps the place of the newest tree | 6 of 45 |
| A head that settles does not take that place | 2 of 45 |
| Auditors hold each other to the quota | 1 of 30 |
| Either rule for evidence | 0 of 30 each. An earlier mix of moves found both. `hostile.TestEveryAuditorGetsAForkThatARelayLetsGoOf` has them. |
| Auditors remember what they declined | 0 of 30. In these small networks every auditor streams nearly every relay. |
| A spent old lane stops current heads | 0 of 30. Such a head now stays hearsay, and is published again. |

These runs had `sharedQuota` at 512, which makes a seed take about 2 s. Further seeds then found one more fault, outside hearsay. An auditor on a
split view declined the evidence against its own branch, if the true head was already in another piece. It now keeps the first piece that sets a head
against its branch. Two other findings became stated limits: all auditors can be led onto a view that stands still, and a liar can keep the newest
head of a log without tiles from some relays.

## What is left

A relay that no auditor has answered for 2 minutes believes other relays. One auditor's word is enough, though it may lose its disk a moment later.

The search still fails in about one seed of 150 (420 and 452, with the small quota), on its strictest check: a tag is held where it should be refused.
A liar's head of the newest tree reaches a relay through an auditor, so it is no hearsay, but too few neighbours have quota left for it to settle.
The tag reached no feed in either. Letting a settled head take that head's place mended seed 420 and not 452, where no head of the tree settles, so we left
it out. The likely fix is to settle a tree, whichever of its heads each neighbour holds.
