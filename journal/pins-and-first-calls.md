# Where pins and first calls went wrong

The rule that a branch begins by pledge, pin or majority was tried in two ways. One was a grid: three kinds of log, five kinds of pin, and one of one, one of two or two of four auditors alive.
The other was 80 seeds of rival first calls under restarts, partitions, editions and one lost disk. Forks were held within 3 s in all 45 cells. These things were wrong:

| Symptom | Cause | Change |
|---|---|---|
| Two rival first heads were cosigned, in 1 seed of 80. | A first call was tied to the largest public head. An auditor can inherit the tip before that head comes, and then took any smaller head. | Failing a public head, the call is tied to the anchor. Then 0 of 480 runs failed. |
| A polled log that was dark got a head off its pin cosigned. | The pin bound only calls of logs that nobody polls. | The same change. |
| A retired log with a pin never got a branch, and a lone fork was not proven: 12 cells of 12. | It was polled only once it had a tip. | It is also polled once the search has ended at the pin. |
| A wrong pin still bound after its removal. | Auditors passed it to each other as the branch that they follow. | A bare pin is not passed on. |
| A wrong pin of a log that nobody polls showed no problem. | The search had ended without an error. | It is a problem once a head has waited 30 s. A true pin whose log never calls shows it too. |
| A true pin above the tip froze the auditors that had cosigned nothing. | They waited for a root that no call had given. | A pin without a pledge binds only a mirror without a tip. |
| One relay could keep every new log without a url from beginning. | It said that it held a pledge on the log, and then kept silent. Holders with no claim on the log counted as having no copy, so the liar looked decisive. | Before a silent holder counts, the others are asked for their copies. To ask them always would cost a round in every search. |

A wrong guess: that a relay could lead a sole auditor's old disk past its pledge. The ledger drops a forward link that no auditor has signed.
