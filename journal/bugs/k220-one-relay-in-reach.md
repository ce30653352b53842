# K220: a relay can be slow to find the only one in reach

**Open.** Found by reading the history of the tests.

A relay reaches one of 400 others. Its heads once needed from 20 s to over 40 s, and the test that held them to 40 s was deleted because it failed by chance.

The test is back. In 80 runs the heads took at most 16 s, so the symptom did not show. No bound is known, and nor is the change that ended it. So over 40 s is excused, and over ten minutes fails.

**Allowed to fail:** `TestHeadsFindTheOneRelayInReach` (mix).
