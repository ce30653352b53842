# F1, F3, F4: three faults of the JavaScript client

**Found by** an independent test of the clients.

| Id | How it showed | Cause | Fix |
|---|---|---|---|
| F1 | A relay that answered `/v1/directory` with a long run of spaces froze the client, and its page, for hours. | A regular expression trimmed each line in square time, before the signature check. | A loop. A size in evidence is also bounded before it is converted. |
| F3 | After a log's keys changed, a head was proven in every round and never let go. | Stored heads were matched by their whole note, whose signature lines follow the keys. | They are matched by their text. |
| F4 | With overlapping rounds, a lying relay made the client accuse a proven head for good. | A round stored its accusation again after another had let the head go. | Only a held head can be accused. |

**Cost.** None.

**Tests.** `TestARunOfSpacesDoesNotFreezeJavaScript`, `TestJavaScriptLetsAProvenHeadGoAndAccusesOnlyHeldOnes` (test/clients).
