# K65: with too few clients, forks miss ten minutes

**Found by** measurement of the mix.

**How it showed.** Below about 80 hand-ins a second over 400 relays, forks waited longer than ten minutes for their crowds.

**What was tried.** [Rounds](../mix-rounds.md) brought that to about 20 a second in the study. It cannot reach zero: with 49 clients in ten minutes, the second promise says to release and the fourth says to wait, and the fourth says that it wins.
Between the two, relays would have to count distinct clients together, and so exchange something derived from addresses. Fewer crowds for a round would let 5% of relays close one alone.

The study, with 400 relays and 20 liars, gave these times for the worst of 100 forks (`-attacks watch -worlds 2 -tags 3000 -forks 400`):

| crowds for a round (`-need`) | 15 hand-ins/s | 5/s |
|---|---|---|
| 22, as built | 614 s | 1,864 s |
| 21, the fewest that liars lack | 541 s | 1,772 s |
| 10, which liars have alone, so it breaks promise 4 | 250 s | 806 s |

21 moves the floor by a tenth, and one liar more would then release heads with no crowd at all. It was not kept.
Counts could be added safely if each address counted at only one relay, chosen by its hash. But a client visits that one once in 400 times: at 20 a second, 30 would count in ten minutes.

**What is left.** Heads wait, and the relay says that it is quiet. A client that has evidence can take it to an auditor itself.

**Tests.** `TestAHeadGetsOutInTenMinutesHoweverFewClientsCome` shows it, and `TestQuietFollowsTheCrowdsAlone` the warning (mix).
