# An auditor that its standby had passed cosigned nothing more

A frozen auditor stood at size 1000 of a log without a url. A standby with its key cosigned 1501. On thawing, the first took a call from 1000 to 1835, and only then learned of the other's pledge.
Nothing linked 1501 to 1835, so every call got 503, also after a restart, and `problem` was empty. It was first seen with a fork, but an honest log was enough. d59e502 gives the same 503.

| Option | Result |
|---|---|
| Forget the tree whose pledge failed | Not built: the mirror and the relays have followed it already. |
| Ask the holders before each call moves anything | Not built: a second round for every call, and two processes can still race. |
| Ask the log, by 409, for a proof from each tree | Chosen. An honest log is cosigned again in its next call. |

If the trees conflict, no head extends both, and the key cosigns that log no more. The proofs now show the fork.
The first version still called the thawed process's fork consistent, so an auditor now takes no side while such a chain is loose.
