# K352: a poll that asked again dropped its first answer

**Found by** an independent test of the core, with real processes.

**How it showed.** An auditor that others had left behind was served a signed fork of its tip's size. It took that for a stale answer, asked again, and kept only the second answer.

**Cause.** `latest` went by size alone, and overwrote each answer with the next.

**Fix.** Every tree that a poll is served goes to the judge.

**Cost.** Up to two more heads to judge in such a poll. Not measured.

**Tests.** `TestAPollThatAsksAgainHasEachAnswerJudged` (judge).
