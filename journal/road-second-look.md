# What an independent test found in the new road

Each fault was found by reading, and then shown by a test that failed.

| Fault | Before | Change | After |
|---|---|---|---|
| Repeats slowed down only while no head at all got a receipt. At a busy relay, a head that was always refused or swallowed met a new carrier every second. | 62 to 63 offers a minute | After seven offers, a head's own pause doubles to 8 s. | Within the old road's 12 to 18 |
| Heads that were done, or equal to another, took no credit. So one beat read them all, and no frame left meanwhile. | Behind 30,000 such heads of 1 ms each, a fork had no receipt in 5 s | A beat spends at most 2.5 beats at each road's backlog. | Under 5 s |
| A result of nearly 4 MiB fitted a sender's room of 8 MiB, but no frame. | That sender's later results never left | A result over 1 MiB ends its stream. | All heads get receipts |

The first was hidden by its own test, which was moved to the new source with a single head. The old pause belonged to the head, and the new one to the relay.

For the second, a count of heads per beat was considered and not built. It would also cap cheap heads in memory, whatever the machine.

## Guesses that were wrong

All ran in simulated time.

| Guess | Result |
|---|---|
| After a minute of refusals, many heads would recover slowly, since receipts pay for repeats. | 3,000 heads took 1.1 s. Few are slower: 20 took 9 s and 200 took 11.5 s. |
| A relay that swallows heads would clog a small window. | With one such among 3, 4 or 20 relays, 3,000 heads took 3 s at most. |
