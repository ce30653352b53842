# Drawing a fork without knowing where it began

**Problem.** People expect a fork to be drawn as two branches from the last common head. The evidence does
not contain that head. It shows two roots at one size, and when that size is a head's own, that side has no
proof at all.

The tempting stand-in is the last public head below that size. The demo shows that it is wrong: its log
rewrites entry 812,000,000, the evidence is at size 812,000,690, and the last head before that has size
812,000,460, which the two histories do not share. Finding the real point needs the hashes of the hidden
branch, which only the log has.

So the common head is drawn hollow, "somewhere below size N", and the branches are dotted as far as N. The
text names the last head that *could* be common.

**No script.** Logs write much of the page. With no script at all, the policy can forbid everything but one
hashed style sheet, and paging is plain links. The page reloads itself every 10 s. The first version stood still in
Chromium once the reader had followed a link within it, so it now reloads by its address. The command to paste names a file made of hex digits, never the origin.

**Storms.** Evidence is ordered by log, so one list would let 4,096 pieces from one log bury another's only
fork. The overview shows two of each log instead.

The page still sorts each log's evidence keys for every request. `go test -bench . ./internal/auditor/statuspage`, on
a busy AMD EPYC, gave 0.7 ms for 14 calm logs, and 8.7 ms and 3.6 MB with two of them full. Anyone may ask,
so pages are now made one at a time. That bounds a flood to one core, and unlike a cache it is never stale.

**No false all-clear.** The page used to stay green with every relay and log down, and with no client at all. One function now judges a
node's health for the pages, the log, `status` and `check`, and green needs a head from a client and no warning. Both branches of a fork have
one colour, since green and red said which was true.

**`check`.** An outsider cannot see how a node counts it, so the node tells: four booleans about the request, and no address. Asking
twice, once under a made-up address, separates a missing `trusted_proxies` from one that is too wide.
