# Bulletins: when a round is an all-clear

## The problem

An answer with no fork in it says that there is none. Three patches guessed when a relay could not know that: it had heard no auditor ([K883](bugs/k883-a-lone-relay-gives-an-all-clear.md)),
its auditors had said that they were outnumbered ([K950](bugs/k950-cut-off-with-an-auditor.md)), or they turned it away ([K820](bugs/k820-a-removal-that-was-missed.md)). Each waited for a sign of trouble, and a restart or a stand-in lost the sign.
None reached the answer to a hand-in, which since the almanac needs no auditor at all.

## Options

Only the last was built, so the others have reasons and no figures.

| Way | Against it |
|---|---|
| The time in the pollen's cosignatures | An idle log gets no new ones, a cut-off auditor goes on cosigning, and a cosignature says nothing of forks. |
| No pollen from a relay that is cut off | An outage of the auditors would end all proofs, and send every head up the road. |
| A signed time that clients check | It would also stop a lying relay. But a phone with a wrong clock would fail every round, and its further requests would mark it. To be of use it must be required, which released relays cannot meet. |
| An unsigned age, passed from relay to relay | One liar in a cut-off zone could keep all its relays fresh. |
| **A signed time between nodes, and the relay's verdict in the answer** | A lying relay can still hide a fork from its own client, for one round. |

## The rule

An auditor's list dates from when it last heard most auditors or half of its relays. It signs that time with its forked logs. A relay's list dates from its newest such bulletin
whose forks it has. Above 30 s a list is partial. A node that starts has no bulletin, so there is no word to lose.

The door reads the clock once for each answer with pollen. To decide that when the pollen is made would be free, but a relay that wakes from a pause would then answer from its last one.

Among 34 auditors, whose polls rest as long as among 80, a relay's newest bulletin was at most 15.1 s old (`TestAQuietNetworksBulletinsStayWellWithinTheirLife`, one simulated run of 90 s).

A client with old news asks two more relays, and not all eight: in an outage of the auditors every client does so. With a third of the relays cut off, 1 round in 27 then fails (calculated).

## An unproven head

To make it an error would alarm the 12% of hand-ins that have a head newer than the pollen, whenever the client does not wait. So it is told, and is an error only on request.
An error for a head that is held in two rounds was dropped too: an honest head of a log that nobody polls can stay held for good.

The bulletin also has the reports of withholding. A report names at most four heads, which a log could fill with decoys, so it also counts for any head of that log that auditors hold unjudged.
The first version counted that in a head's first round, and so would have alarmed a young head that came while its log was reported. A report cannot be verified, so the next relay must have it too.

## On real processes

Six relays and three auditors, with the program from before and after. Routing rules cut off two relays and an auditor, which was then restarted.

| Case | Before | After |
|---|---|---|
| A fork just above the log, which grows 9 s later | exit 0 after 5 s | exit 3 after 10 s |
| A fork far above the log, once that is reported | exit 0 | exit 1; a bystander exits 0 |
| A log forks outside the zone, and its user has only the zone's relays | exit 0 | exit 1 |
| That user also has a relay outside | exit 0 | exit 4 |

## What failed

- A relay that got its first bulletin then paused as after any page, and for up to a second had no poll open. `TestARelayTakesStandInsAndLetsThemGo` found it.
- An auditor that woke from a pause counted the replies that had been on their way as heard just now. A reply now dates from its question, plus the longest hold (`TestRepliesThatWaitedOutAPauseAreNoFreshNews`).
- The first cut on real processes dropped only the callers' packets, so a poll that was already waiting brought the fork into the zone.

## Left

- Clients of f30f5db8 pass over `partial` in a hand-in's answer.
