# K254: slow links collapse under a backlog

**Open. Found by** a test of a584703 on real processes.

**How it showed.** Links that carry the load at half their speed collapsed for up to seven minutes after a partition. An auditor on a slow link stayed unready for up to twelve.

**Cause.** By reading: replies of a fixed size meet fixed deadlines. `setDeadline` (peer/dial.go) ends a connection that brings no whole frame in 10 s, even while bytes arrive.

**A fix to try.** Renew read and write deadlines as bytes move, with a least rate against peers that trickle. Callers have limits of their own, so ask for less after a timeout.

**Tests.** `TestAReplyThatKeepsArrivingIsNotSilence` (peer) is expected to fail. It shows the deadline on one connection, and not a network's collapse.
