# How a client learns of a fork

## Problem

An updater checked malware against a forked log, pollinated, and got `durable` and no error while every auditor reported the
fork. An honest old head was never let go either, once relays stopped mirroring a log's whole past.

## A fork is an error

Evidence could have been one more field of a round's outcome. A program written for the first release reads only the error, so it
would have stayed blind. `Pollinate` therefore fails with `ErrConflict` or `ErrForked` for as long as the state has evidence.

A fork has two sides, and a relay can show evidence against the public one too. So a head that is later proven public turns its
evidence into plain news of the log.

## News that names no log

| Option | What the relay learns | Cost |
|---|---|---|
| `/v1/forks?origin=` for the logs that the client uses | which those are | small |
| all of `/v1/forks` | nothing | up to 4,096 pieces a log, in pages |
| one piece for each log, in every round | nothing | a second request in every round, for good after the first fork |
| **the same, when the relay's list has news** | whether the client knew of the listed forks | one request for each new fork |

The client keeps evidence of logs that it does not use, and does not count its own conflicts as knowledge. Otherwise the question,
or its absence, would tell. This was reasoned, and `TestNewsOfAForkRevealsNeitherLogNorHead` holds it.

## Tickets end with the round

Keeping a ticket for the next round would let any relay link two rounds, and relays forget tickets before an hourly client is back.
So a round waits instead. Real processes on one busy machine: 8 relays, 4 auditors, default timing, 27 clients a second at each
relay, a log that signs every second, and 2,000 clients with one head each, of ages from 1 s to 120 days.

| Rounds that ended | at once | at the first question (2 s) | the second (5 s) | by 17 s | by 41 s | with the head still held |
|---|---|---|---|---|---|---|
| tiled log | 213 | 1,230 | 557 | 0 | 0 | 0 |
| RFC 6962 log | 210 | 823 | 552 | 413 | 2 | 7 |

Those seven were all under a minute old.
Every older head of either log went in its first round. The wait of 40 s covers that tail twice, and is as long as a cron job or a
small network without crowds should have to stand still.

## No limit on heads

The client used to refuse the 257th head of a log, since any head that it dropped could be the evidence. So could the one that it
refused, and a log can fill the client first by withholding proofs. Offering only some heads in each round was dropped too: a head
whose turn falls in step with the rotation meets the same relay every time. Now it keeps and offers all, and `ErrFull` is a warning.
