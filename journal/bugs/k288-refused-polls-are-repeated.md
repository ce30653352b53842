# K288: a log that refuses every poll gets more requests than a healthy one

**Found by** an independent test, with real processes.

**How it showed.** A log that answered every `get-sth` with a bare 429 got 60 requests in 40 s, and a healthy one 40.

**Cause.** Since K82's fix, pauses double only after a minute without an answer, and a refused poll is repeated after about a second.

**Fix.** After two bare refusals in a row, a poll gets one request, after a random wait of up to a second, until the log answers or the pauses double. Without the random wait, auditors that share a limit could lose to the same neighbour at every turn.

**Cost.** K82's test passed 200 of 200 runs before and after. Its median went from 28.9 s to 30.3 s, and its worst from 88 s to 74 s, of 180 s allowed.
A log that refuses only some requests has more failed polls. With 60% refused at random, 159 and 182 of 360 samples of the status had a `poll_error`, against 37 and 42 before. The mean lag went from about 6 entries to about 7.

**Tests.** `TestALogThatRefusesEveryPollIsNotAskedMoreForThat` (sim).

## With the new pace

The count of bare refusals is gone: pauses grow by a quarter from the first one, which keeps that test's bound. A poll that is only throttled now shows an error once no head has come for a minute, and `throttled` at once.
With 60% refused at random, 39 of 40 runs of `TestALogThatRefusesSomeRequestsSeldomShowsAPollError` had no `poll_error` in 900 samples, and one had 273, of 225 allowed. So it is allowed to fail, where it was expected to.
In a traced run of an earlier step, the cause was a run of refusals that passed a minute, after which the pauses double. Much of the gain is the later showing, not more answers.
