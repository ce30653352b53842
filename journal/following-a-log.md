# Following a flaky log, without telling it anything

**Problem.** Honest logs throttle, lag, and send short tiles and web pages. My first poller survived each of those
alone. Then I switched them all on at once in the simulated log (115 entries a second, under a third of all
requests answered properly) and asked that the tip be less than a minute behind after three minutes.

| poller | result |
|---|---|
| fetch all new tiles or none; queue the heads whose tiles are late; 4 tries for each request | stuck after 345 entries |
| also keep the tiles that did come, unverified, for the next attempt | moves, but 14 of 15 runs too far behind |
| also keep one late head in place of the queue | 10 of 30 too far behind |
| also 6 tries, with 429s counted apart | 0 of 60 |

The first row is a trap: the further behind, the more tiles must all succeed together, so it never recovers. The queue
looked more thorough than one slot, but it walked through every old head and paid for the partial tiles of each. It
also had a double removal that crashed the process. The first version is commit 293e5f2.

Relays polled too at that time; [they now follow auditors](relays-follow-auditors.md).

**Only polls date a size.** At first every new tip got a time stamp. Reading how the budget uses those, I saw that an
auditor which catches up through a day of old links would date all of them to the present hour, and could report an
honest log. Now a size is dated by the poll that showed it, once the tip has reached it.

**A stuck relay restarts at an auditor's tip.** A relay has only links for a log without tiles, and may miss one. It
first asks auditors for the missing piece. My first fallback restarted at the link that did not fit, but any relay can
choose that link, and could so have moved others onto a fork. Now the link only starts the clock.

**Powers of two.** An RFC 6962 proof hides the old root at those sizes. I first took it from the proof for one entry more,
which is empty when the tree has exactly that size, and then needs the optional `get-entry-and-proof`. The proof for one
entry less always holds it, from size 4 up.
