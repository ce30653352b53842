# K330: a site that cannot call out goes on acknowledging

**Found** while fixing [K250](k250-no-way-out.md), in the simulation only. **Open.**

**Problem.** Three of six relays, with no zones, can call only each other, and all can call them. A fork that one acknowledges *after* the cut is not out in ten minutes. It gets out once the site can call.

**Cause.** The site makes all copies itself, so no heir outside has the head. The road and custody send only over connections that the sender has opened.

**Why it is open.** From inside, this looks like a partition without auditors, in which relays should acknowledge. A fix must carry heads over a connection that the other side opened. That has not been tried.

**Test.** `TestAForkThatASiteAcknowledgesWhileItCannotCallOutGetsOut` (sim), expected to fail.
