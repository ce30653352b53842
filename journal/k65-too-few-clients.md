# K65: with too few clients, forks miss ten minutes

**Found by** measurement of the mix.

**How it showed.** Below about 80 hand-ins a second over 400 relays, forks waited longer than ten minutes for their crowds.

**What was tried.** [Rounds](mix-rounds.md) brought that to about 20 a second in the study. It cannot reach zero: with 49 clients in ten minutes, the second promise says to release and the fourth says to wait, and the fourth says that it wins.
Between the two, relays would have to count distinct clients together, and so exchange something derived from addresses. Fewer crowds for a round would let 5% of relays close one alone.

**What is left.** Heads wait, and the relay says that it is quiet. A client that has evidence can take it to an auditor itself.

**Tests.** `TestAHeadGetsOutInTenMinutesHoweverFewClientsCome` shows it, and `TestQuietFollowsTheCrowdsAlone` the warning (mix).
