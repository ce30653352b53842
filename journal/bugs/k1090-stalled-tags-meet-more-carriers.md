# K1090: stalled tags meet more carriers

**Fixed** by the shorter wait again, which leaves K1041 open. It was in no release, and came with [the longer wait for a log that keeps up](../a-slow-log-got-more-work.md) (f66f1d96).

**Problem.** A relay offers a head again 10 s after its interim result, by another carrier. A home used to give a head up within 7 s, so a log gained nothing by stalling.
Now all but a home's first 16 wait for up to a minute. In the simulation, 48 stalled tags brought 197 more offers, and at most 4 with the shorter wait.
Five carriers include a liar 23% of the time, by calculation, where one does 5%. The log can spend the 16 on heads of its own. `mixstudy`'s tests stall for only 3 s, so they miss this.

| Option | Price |
|---|---|
| The relay waits 70 s after an interim result | A carrier that passes that result and drops the receipt delays the ticket as long. |
| The home renews its interim result | A new message, which a liar must not be able to replay. |
| The shorter wait again | An honest log's slow answers go to every auditor. |

**Test.** `TestALogThatStallsOnlyItsTagsHasThemShownToNoMoreCarriers` (sim).
