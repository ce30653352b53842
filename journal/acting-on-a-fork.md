# Acting on a fork

**Problem.** The only way to end a fork's alarm was to remove the log, which hid its evidence. And branches that parted at entry 300 were reported as "differ at size 311".
The options were weighed by reasoning, and only the chosen ones were built.

## Distrust

| Question | Chosen | Not chosen |
|---|---|---|
| Do relays refuse the log's heads? | No, or a later victim could add no evidence | A new reason at the door |
| Does a client keep a head that it refuses? | Yes, and hands it in, for the same reason | Refusing in `head.Logs.Open`, which would also stop evidence from verifying |
| Does a client's own alarm end? | A bystander's becomes a warning. A victim's stays, since it has checked something against a false history. | Ending both, which is K72 again |
| Do the metrics hide the forks? | No. The rules leave out distrusted logs. | A count of zero, which would be false |

## Where the histories part

I expected the proofs in the evidence to narrow this, since a proof shows the complete subtrees below its size. They do only if both heads are larger than that size.
Auditors make evidence at the smaller head's own size, where that head shows nothing but its root. So the usual range begins at 0, and the page says so.
An earlier head of the public branch gives no lower bound: nothing shows that the fork contains it.

`locate` therefore needs both histories. It searches by halves over sizes, with the same call that auditors use for proofs, so it works with every API and checks every hash.
Walking down the tiles would take four steps in place of thirty for 10^9 entries, but needs a second reader, and only tiled logs could use it.
In the tests, logs that serve only proofs could not give their root at size 1, and the search ended at "entries 0 to 1".
