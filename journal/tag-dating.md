# Counting a log's heads by when it signed them

## The problem

A log that gives each client its own head must be stopped after about 120 heads an hour. The obvious
count is by arrival. But anyone can collect a month of an honest log's heads and hand them in within a
minute. The log would be reported, and its current heads refused, for something it did not do.

## The decision

A head counts only for a time in which the log provably signed it. There are two proofs.

- A signed timestamp gives the clock hour.
- A head of size n cannot be older than the moment at which this node's own poll first showed the last
  smaller size. The first poll of a larger size ends that stretch. Only a node's own polls count: a tip
  that came from a peer may be of any age.

The second proof gives a stretch, not a moment. After an outage, or for a frozen tree, it is hours long,
so a stretch gets one budget for each clock hour that it touches. The sliding hour is cut to 58 minutes,
because a tree is seen a little after it was signed, and a log exactly at its budget must not be reported.

Heads that nothing places in the last hour share one more budget. Passing it makes relays refuse the covered
ones, which costs a replayer's victim nothing, and it never gets the log reported.

Only public heads are counted. That makes each node's count network-wide with no counting protocol, and
keeps a relay's answer from depending on what is pending there. The price is that the first 120 tags get out.

No other way of dating was built, so there is no comparison.

## What the simulation showed

- At three tags a second, exactly 120 got out, in all eight cases: by size, timestamp and extension line,
  with and without tiles, at one relay or spread over 60. Every relay refused by the time an auditor
  reported. It is exact because the publisher checks the budget again, after the mix's delay.
- Of 2,113 tags handed to 7 relays within a second, 249 got out. Publishers that act in the same instant do
  not see each other's heads. Nodes stop passing covered heads on at twice the budget.
- Five hours of replayed heads, three of them from an outage of the whole network, got no honest log reported
  and no current head refused, also after a restart and with a frozen tree that is signed anew.
- A log that signs every second, with a budget of 3,600, was not reported in 130 minutes in which every one of its
  heads was handed in.

## What was wrong

Three faults came from reading the code against the intended rules. Each got a failing test first.

- A relay put its own copy in place of a client's only if the head was public. A head that the relay had polled,
  but that no auditor had published yet, left with the client's signature bytes. Now the polled copy stands in too.
- The time at which a head became public was the word of whichever peer served it. A peer could say 1970. The
  head then missed its log's count, and was due for folding at once. Now the time is no earlier than the hour in
  the publisher's stamp.
- A relay published a head that only it was shown after five more polls, counted by successful polls. A log could
  show one relay a fork and then stop answering. Now a timer publishes the tip of a silent log.
