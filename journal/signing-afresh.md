# Logs that sign for each client

**Problem.** When all logs signed afresh, a hand-in cost 4.2 times the usual. Half of the heads are current, and each went to every node, although no second client had it.

| Option | Outcome |
|---|---|
| Publish one head of each size and root, and no more | Not built as it stands. The default budget would be counted by the clock's hours, so a log could spend it twice. A shared head that no poll saw would go up for ever. |
| Send the others to all auditors, but no relay | Not built. At full size that is still 80 checks and writes for each. |
| Count a sample of them | Not built. It could report an honest log. |
| **Publish the first 120 of an hour. After those, hold a head back until it comes up again** | Kept. It applies to further signed times of a public tree, and to all heads of a log that has no almanac, since such a log may also sign for each entry. |

The hour's counters had these heads already, so a log past its budget is reported and refused as before (`TestHeadsAtTheirHomesCountAgainstTheBudget`).
The price is that a log with a budget over 120 can spend two around the turn of an hour, beside its polled heads. A replay of each head brings the old cost back, up to 36,000 heads an hour.

## Runs

60 relays and 12 auditors at 1,000 hand-ins a second for 15 s, on an idle 32-core machine, three runs each in turn. The checker's look-ups came afterwards, since they page through all heads of a size.

| | CPU for a hand-in, ms | Of which auditors | Worst of four forks, s |
|---|---|---|---|
| Ordinary logs | 4.74, 4.77, 4.24 | 1.34, 1.34, 1.18 | 1.2, 1.3, 1.3 |
| All 14 sign afresh, and every current head is published | 26.6, 27.7, 27.8 | 5.0, 5.5, 5.4 | over 46, 31, 31 |
| All 14 sign afresh, as kept | 5.25, 5.30, 4.88 | 2.60, 2.55, 2.26 | 1.5, 1.5, 1.4 |

That is 1.1 times the ordinary cost, from about 6. The second row nearly filled the machine, and failed its runs. The others include much idle work, so the ratio will be nearer the auditors' 1.9 under more load.
On three saturated cores, with 30 relays, it was 1.8 in one run. These logs declare a million heads an hour, so the rule for further times of one tree is tested, but was not timed by itself.
