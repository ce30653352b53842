# K78: a round could start at the last round's relay

**Fixed. Found by** an independent test with six relays: 3 repeats in 23 rounds in Go, and 4 in 13 in JavaScript.

**Cause.** Each round drew the directory's relays afresh, so one in six repeated. A relay that [drops heads](k66-acknowledge-and-drop.md) could cost several rounds in a row.

| Option | Outcome |
|---|---|
| Walk the directory in order | The next relay is known to everybody, which helps two relays to link a client. |
| A secret order in the state | The state would give away every relay that the client has visited. |
| Save the last first relay, and start past it | Chosen. It also covers a list that names a relay twice, or that has changed. |

**Cost.** The state names one relay.

**Tests.** `TestNoRoundStartsWhereTheLastDid` (client); `TestNoJavaScriptRoundStartsWhereTheLastDid` (test/clients).
