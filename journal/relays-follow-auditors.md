# Relays follow auditors' mirrors

**Problem.** Every relay polled every log: 400 relays made five times the requests of the auditors, and a
log saw each relay's address and timing. Logs without tiles reached relays only through links in the feed,
which needed a list of stray links, a chaser and a second way to restart.

**One format.** A reply is a row: a tree's subtrees from left to right, single entries where the receiver
wants every size, and large ones elsewhere. It moves a tip, fills the last hour, refills a wiped auditor and
opens the path to one public size. Two calls with a format each (links, and pages of tiles) went. Whole
tiles would have cost up to 8 KiB for a poll that adds one entry; a row has one hash for each new entry,
which a test counts.

**Cost.** Four relays and three auditors as processes, no clients, logs that all sign every second, on a busy
32-core EPYC. Share of a core:

| logs | whole relay, polling | whole relay, following | of that, the following (profile) |
|---|---|---|---|
| 14 | 1.6% | 2.0% | 0.1% |
| 140 | 8.8% | 7.3% | 1.1% |

So the goal of 1% for an idle relay is missed with logs this lively. The rest is mostly public heads, which
the two versions spread in different ways. Auditors went from 1.7% to 3.8%, and from 10% to 17%.

**Spread polls have a price.** In a log without tiles, each auditor knows only the sizes that it polled, so a
relay that changes auditors has a tip that the new one cannot link. Starting again would lose the hour and wait
a minute. Instead a relay stays with one auditor while that brings news, and an auditor asks the log about a
follower's recent tip, at most once a poll. For the same reason a relay names the sizes of public heads that it lacks.

**Crumbs.** Old tiles were copied to every auditor. With homes that would be 32 GB for each log of 10^9
entries at every auditor, against 1.2 GB for three ranges in eighty. Only the asker knows its ranges, so it
lists what each peer has, once for a new disk, and picks.

**What failed.** An auditor that had been away took a peer's word that a gap was closed, though the hashes had
nothing to hang from: its own tip still ended in one ragged hash. Now only gaps before that tail are asked for.
