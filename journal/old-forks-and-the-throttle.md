# An old fork among many old heads

**Problem.** A check from outside handed one relay 250 real heads from before its mirror, and then an old fork, all from one
address. The fork got `retry`, and was not out after 615 s. The second promise allows ten minutes.

## Why no throttle can be right

To a relay, an old fork, a replayed head and a backdated tag look the same: a good signature over a size whose root it does
not know. Only the log knows that root, and asking names the size, which is all that a tag needs. So if a relay lets B such
heads out in ten minutes, and gets N that it cannot tell apart, it misses a fork among them with probability at least 1 − B/N.
Raising B lets that many more tags out. The only choice is who waits.

## Options

None but the last was built. The numbers are calculations.

| Option | Gain | Why not |
|---|---|---|
| Relays keep every hash | complete | 32 GB for one large log. Even one bit of each root is 125 MB, and catches half of the forks. |
| Fetch hashes in chunks of 65,536 entries, and throttle the chunks | large for heads that lie close together | An attacker spreads its heads. A chunk's number still tells 15,000 tags apart. |
| Send turned-away heads to an auditor, who publishes only forks | B from 300 to 5,000 an hour | An auditor may tell anyone what it sees, so every one of those tags would be tied to its relay. |
| The same, sealed to the auditor and sent through two blind relays | the same, with 0.25% of tags tied | A new channel that no hop can check, and so a new flood. An attacker needs 640 addresses in place of 32, and one IPv6 /32 has 65,536. |
| Let one address use the whole throttle | its own limit from 58 heads to about 300 | Then one address shuts out all others, which is the [failure that we had](full-scale.md#twenty-addresses-shut-a-victim-out). |
| Serve the newest first | passes that one check | The fork can be in the middle. |
| **Share by address, say `retry`, and let the client go to its next relay** | | Kept. |

I had planned the third option, and gave it up on reading our own threat model again. The fourth is the one to build if this
limit ever matters: it is the only one that widens the lane without giving more away.

## Where the limit lies

One client hands in a run of old heads with a fork last, at one relay, in simulation, one run each. Times are rounded up to 5 s.

| Relays | Heads | Fork proven after |
|---|---|---|
| 4 | 140 | 5 s |
| 4 | 150 | 245 s |
| 4 | 250 | not in 11 minutes |
| 64 | 45, and 55 | 5 s |
| 64 | 100 | not in 11 minutes |

Heads past a client's part go on in random order, so the rows near the limit are a matter of chance. An honest client holds 2 to 6
heads. One that follows the protocol and has 400 gets its fork out in 1.7 s, because each of its next relays takes another part.

## After a stall

[Overloaded runs](one-machine.md#a-slow-start-spent-an-hours-allowances) ended with old forks still in. A simulation showed that ten minutes were really missed.
For 3 minutes the auditors were paused, or all links cut, while each relay got one of a pool of old heads a second, and one relay 21.
A minute after the end came 12 old forks, half of them at the busy relay. Each figure is one run.

| 128 relays, 16 auditors, a pool of 700 | Forks out in 11 minutes | Worst |
|---|---|---|
| Quotas by the clock hour, paused or cut | 0, though most were acknowledged | |
| With the trickle, paused | 12 | 70 s |

The wait depends on where the end falls between two drops, which are 150 s apart, and on the mix's backoff of up to 240 s. With 32 relays and the same quota the worst was 501 s.

| Option | Result |
|---|---|
| Refund a head that is public under another's stamp | Not built. The mix publishes nearly every head that way, so backdated tags would have no throttle. |
| Hold back part of the quota | Not built. Twenty liars' shares are 40 of the 64, so they could take all the rest. |
| Stop while 16 heads are unsettled | Not built. Replays settle slowly on a healthy network too. |
| A trickle for the publisher alone | With 32 relays, 4 of the busy relay's 6 forks stayed in: its shares at the others were spent. |
| **A trickle, half of it open to all senders** | Kept. Six forks handed to one relay in the same instant share their publishers, and 3 still stayed in. |

The relay's own throttle refills all the time, and needed no trickle. With 32 relays and a pool of 1,200, all forks were out in 3 s. With 20 replaying
addresses at the busy relay as well, its forks got `retry` and took up to 669 s. That is the limit above, reached with fewer addresses.

### Do the paces cost time?

The flood has 128 relays and 16 auditors. Ten relays replay on feeds and in the mix, 20 addresses replay at three relays, and 40 old forks come in 16 s.
The short stall is the one above for 20 s, with 32 relays that have a quota of 64, and 20 replaying addresses.

| Code | Worst fork in the flood | After a short stall |
|---|---|---|
| `d4aba88`, no pace | one not out a minute after the flood, in both runs; the others 20 and 21 s | not run |
| Neither pace, later code | one not out; the others 13 s | 6 of 12 not out in 11 minutes |
| The relay's pace alone | 8.7, 9.9 and 12.5 s | 4 of 12 not out |
| **Both** | 12.6, 11.6 and 11.6 s | all out in 36 s |

Both paces stay. The publisher's may cost the slowest forks of a flood a second or two, and saves minutes after a stall. The median was 2.5 to 3.4 s in all.

## A flood at every relay

We had sized a relay's throttle against all publishers' lanes, and tested floods at up to three relays. A check from outside flooded all of them, with no
node down or malicious. Together they acknowledge eight times what the lanes hold, so acknowledged old forks waited for the next clock hour.

| Simulation, one run each unless it says more | Acknowledged old forks | Result |
|---|---|---|
| 4 relays, 9,408 replays from many addresses, five runs | 40 or 41 | the last was out 55 minutes after the flood |
| 16 relays, 16,128 replays | 38 | 116 minutes |
| 128 relays; one address gives each 64 heads, and then one every 2 minutes | 10, in minutes 1 to 6 | all out in 10 s |
| The same from two addresses | 10 | 5 out in 10 s, and 5 not in 10 minutes |

Only the last option was built. The other numbers are calculations for 400 relays.

| Option | Outcome |
|---|---|
| Acknowledge only what the lanes hold | The fork gets `retry`, is no longer durable, and comes out no sooner. |
| A quarter of a lane for all heads past their clients' first four | The attacker needs about five addresses. With no attack at all, a client's 23rd old head would miss ten minutes. |
| The same, but only while the relay's own lane is filling | It spares that client, and still needs only 5 to 11 addresses. |
| A publisher refers what it cannot publish to auditors, who ask the log | It would reach every fork. But the log would learn the size of each backdated tag, and liars could aim the auditors' questions. |
| **The same, but auditors only look in their mirrors** | Kept at first, and [later replaced](#asking-the-log-after-all). It needs no queue or store at the auditor. The head has been through the mix, so one referral places it no better than a stamp does. Many can, as below. |

I first wrote this down as a limit, since any bound can be flooded, and thought of an old fork as weeks old. But a relay keeps every hash for only an hour, so
a client that was offline for an afternoon has an old head. Auditors keep all since they began, which in a grown network is nearly all that clients hold.

| Forks within the auditors' mirrors, with the lanes spent | Without referrals | With them |
|---|---|---|
| 16 relays, 12,096 replays, three runs | the first not out in a minute | all nine in 1.3 to 3.3 s |
| 128 relays, from 2 and from 16 addresses, one run each | not run | all 20 within 10 s |

Forks from before the auditors still took 52 minutes in the first row. The price is that auditors see backdated tags up to the relays' throttles, where the lanes could stop seven in eight.
A review found that referrals do little for RFC 6962 logs, whose mirrors have only the sizes that were asked about. It also found that in a small network
the one relay that never refers a stuck head is its origin. The next design ended both.

With 4 relays some forks still took over a minute. I blamed repeats in the queue of referrals, and made a publisher refer a head once a minute. That changed nothing:
those forks had got `retry` from a spent throttle. That memory went with the next design.

The same check found that the trickle had used up the readers' margin: 64 + 23 + the next hour's first 16 is more than 96. With a publisher's clock 2 s ahead,
an auditor dropped 7 honest heads. A stamp now counts for its own hour within a minute of the turn, which gives a liar no more in total.

## Asking the log after all

Forks whose size no mirror has still broke the second promise. The test gives every relay nine tenths of its hourly old heads in 3 minutes, and then as many as its
throttle refills. Twenty forks come 10 s apart: from before the auditors, from their time, and past the tip. With 16 relays and 3 auditors, 8 of the 20 missed ten minutes
with a tiled log, and 15 with an RFC 6962 log.

The plan was to keep the publishers' referrals, and give the auditor a queue and a memory. The arithmetic ruled that out. A replayed head never becomes public, so its
relay offers it for ever, to two new publishers every 240 s. The numbers are calculations for 400 relays and 80 auditors.

| Option | Outcome |
|---|---|
| Publishers refer, and auditors remember what they have asked | 57 new heads a second make 970 referrals, and each hour of flood adds 1,500 a second. In time every auditor asks about every head. |
| The head's hash picks its auditors, so that the memory works | A log can grind its flood onto the auditors of its victim's head. |
| Publish the link for a consistent head, so that its relay lets go | Every node stores a proof for each replay, which is what the lanes are there to prevent. |
| Fair turns at the auditor alone | Twenty liars pass their heads through 380 honest publishers, and so get every turn. |
| **The head's own relay decides when to refer, and each hop has an allowance** | Kept. At most 171 questions a second in all, however long the flood lasts. Liars add 68. |

Only the origin knows whether a head is new or has been referred ten times. Moving the choice there also removed the publisher's queue and its one-minute memory.
The origin draws its go-between from all relays, itself included, which ends the leak in small networks. The auditor's memory of proven trees stayed, since with
few auditors the repeats meet. The first referral now leaves with the second offer, 2 s or more later than before. `mixstudy` has no stuck heads, and its figures did not change.

| Relays, auditors | Log, and its time to answer | Worst of 20 forks, 2 places for these questions | 3 places |
|---|---|---|---|
| 4, 2 | tiles, at once | 20 s | 10 s |
| 16, 3 | tiles, at once | 70 s | 40 s |
| 16, 3 | RFC 6962, at once | 40 s | 10 s |
| 128, 16 | RFC 6962, at once | 179 s | not run |
| 16, 3 | RFC 6962, 0.25 s | 403 s | 211 s |
| 80, 16 | RFC 6962, 0.25 s | 547 s | 299 s |

Each figure is one run, looked at every 10 s. The last row has the target's five relays to an auditor, and asked 2.4 questions for each replayed head. I first gave these
questions two of an auditor's four places with a log, which looked ample while the simulated log answered at once. With 4 relays, one auditor and 0.25 s, relays published
all 20 forks themselves, and the worst took 331 s: the auditor was busy with 8,000 public heads.

A log could refuse the proof for just the forked head, so a head without a proof is published too, within a bound. Without the bound, replays during an honest log's outage
would reach every disk. A log can spend that bound with decoys, and no rule can tell those from the fork.

The price is privacy: the log now learns which of its backdated tags were handed in. Any colluding auditor could tell it that before.

## A free repeat told where a tag was pending

The throttle counted distinct heads. A burst with a tag in it got 77 acknowledgements where the tag was pending, and 76 elsewhere.

| Option | Why not |
|---|---|
| Charge every time | A thousand honest clients with one new old head spend the hour. |
| Free repeats for a few seconds | That is about as long as a head is pending. |
| Answer by one count, and mix by another of distinct heads | The number of heads that get published tells the same. |
| **Charge every time, and refund the repeats once the head is public** | Kept. Payments from before the throttle was last full are forgotten, or their refund would tell. |

## Why more backdated tags get out than at first

`scenarios/tags-backdated.toml` once let about 420 of 600 tags out, and later about 575. No throttle changed: 600 tags over 60 relays reach none.
The scenario's tags have consecutive sizes, so an auditor's link for one also gives the roots of some others. Relays then dropped those
as covered while they were in the mix. Since `7346e20` links take the narrow lane, and come too late for that.

| The scenario's tags in simulation, one run each | Dated log | Undated log |
|---|---|---|
| `e92c3f2` | 489 | 485 |
| With the narrow lane | 517 | 560 |
| The same, but links at full speed | 487 | 484 |

We changed nothing. A log that spaces its sizes would lose none of its tags that way, and links at full speed are what made a replay costly.

## An honest log with a rate limit

A check from outside gave the log a limit of 10 requests a second for each node, and `Retry-After: 60` past it. During a pause every question failed at once.
So referred heads were published as unproven, their questions tripped the limit again after each pause, and some never got a turn. Public replays alone had always done the same.
Each figure is one simulation of 18 minutes, with 16 relays, 3 auditors, an RFC 6962 log and 11 current forks.

| | The honest log | Worst fork, one liar refers | Replays at every relay |
|---|---|---|---|
| 72c60bd | reported as withholding | 257 s | 6 not proven in 10 minutes |
| **no questions in a pause, and fewer after it** | not reported | 59 s | 59 s |

The 59 s are the first pause. The price is that 2,352 old heads were still open at the end of the last column. Not counting a pause as a failure would have been simpler, but then a log
could answer a fork's question with 429 for ever. My first version tried four questions a minute however long the pause, and so let a pause of an hour keep a referred fork from being held. Now only a pause's last 2 minutes are waited out.
