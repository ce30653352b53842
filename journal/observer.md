# The observer changed what it measured

## The problem

The rig asked each auditor for its feed and status ten times a second, and asked a feed again after every page that had
news. The idle auditors' CPU figures were partly the rig's.

## Options

One run of each, at about the same time on a busy machine, with 20 relays and 5 auditors, idle, for 30 s:

| Observer | Median auditor | Median relay |
|---|---|---|
| Feed to its end and status, every 100 ms | 2.1% of a core | 1.2% |
| One page unless it is long; status only when the feed has moved, or once a second | 1.7% | 1.2% |
| The same, every 10 s | 1.4% | 1.1% |

The second is for runs that time something, and the third for those that do not. Polling slowly until the first fork was not
built: a later sighting of the honest head would start a fork's clock later, and a private head that left too early could be
seen only after its crowd had come. Both would flatter the product.

## A true report that failed a run

The night run at full scale lasted 16 minutes, and all 80 auditors reported a log as withholding. The rig took any report
that the scenario had not named for a miss. But that log signs once an hour, and had shown victims heads beyond its public
tree, which it could not prove.

Naming the log under `may_report` would have depended on the seed, and would have excused false reports too. The record now says until
when each such head is ahead, and the checker requires a cause for every moment of a report. That time comes from the simulated
log. Taking it from the heads that nodes showed would have excused a network that stopped polling. With the times added to the old
record afterwards, all 80 reports were true.

## Forks that seemed to wait for the log

In `log-quota`, two forks of 18 were held only when they were proven, after 12 and 22 s. We suspected the mix's patience and the
homes' windows. But the record had no sighting of either victim's bytes at all, only of the same head with the other ECDSA `s`:
nodes pass on the low one. The observer samples unresolved heads and spares the victims', which it knew by their bytes. So it
dropped these two until evidence showed them. It now goes by what the log signed, and the same two forks are held in 2.2 s.
