# K357: after a thief's head, a pin did not bring cosigning back, and nothing said so

**Found by** an independent test of the core.

**How it showed.** A thief had a forked head cosigned. The keeper removed the key and pinned a true checkpoint. Running auditors stayed on the thief's head. Restarted, they judged rightly but cosigned nothing of that log, with no `problem`.

**Cause.** A pin moves no running mirror's tip. A claim that the pin had overruled still stopped cosigning, but was left out of the `problem`.

**Fix.** Running or restarted, the auditor's `problem` names the log and the remedy, a new key. That key does not take over an overruled claim, and the switch starts the mirror at the pin.

A running auditor now [leaves the thief's branch](k189-kept-on-a-fork.md) for a polled head that the log links to the pin. A log that is not polled still takes a restart.

**What was rejected.** Letting the pin revoke the pledge: one key would then cosign two histories.

**Cost.** None at run time. The remedy takes new auditor keys as well as the pin.

**Tests.** `TestAPinAfterATheftNamesTheRemedyThatBringsCosigningBack` (witness), `TestRunningAuditorsFollowThePinPastAThief` (sim).
