# C3: removing three auditors at once lost acknowledged heads

**Found by** independent tests of the core and of the operator's tools, apart (C3 and P3).

**How it showed.** The keeper removed three of six auditors, neighbours on the ring, and `sign` did not object. A sixth of the old heads were then at no node.

**Cause.** `CheckStep` counted only relays, though old heads now live at three auditors.

**Fix.** It counts removed and rekeyed auditors too, and refuses more than two. Between two editions the keeper waits for the auditors to be ready.

**Cost.** Replacing many auditors takes several editions.

**Test.** `TestAStepRemovesAtMostTwoAuditors` (directory).
