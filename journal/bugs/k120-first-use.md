# K120 to K123: faults found by using canaries, keepers and compression from the docs

| Id | Problem | Fix | Cost |
|---|---|---|---|
| K120 | `examples/goservice` dropped `Accept-Encoding` with the cookies. Go's transport then asked for gzip by itself and unpacked it, so the relay did the work and the client got plain text. | It passes that header on. At 16 kbit/s, 250 heads are proven in 75 s, against 181 s (one run each; the second time, the network had seen them). | The relay sees the header, as it does behind nginx. |
| K121 | A relay that drops was cleared whenever its sender restarted or changed. Until it was named again, `check` passed and the alert ended. | A new sender starts from the other auditors' finding. | With one auditor, a restart still forgets the finding. |
| K122 | With a crowd every three minutes, an honest relay that restarted before two crowds in a row was named as dropping. Only one restart was believed until a canary came out, and none could. | A lost ticket is also excused if its canary waited 30 s or more for a crowd. | Where crowds are that rare, a relay that invents tickets can stay `unknown`. It could already, by answering `held`. |
| K123 | After `pull`, `directory key` prints the group's key. Listed as a new keeper's, it made two of three into two of two. | A proposal that lists it is refused. | None. |

**Not chosen for K122.** A relay could state its start time. That is its own word too, and one more field in every beat.

**Wrong guess.** We expected a relay that is cut off during the only round to be blamed. It learns of the round when it is back, and its canaries come out.
