# I9: a witness call hid a fork of a retired log that answers slowly

**Found by** an independent test of the fix for [H7](h7-call-during-the-search.md). **Fixed.**

**How it showed.** A retired log answered after 1.3 s. A forked head was posted with `old 0`, and began the branch. No fork was listed, and the log was never asked again.

**Cause.** The call waits a second for the log's own head, and took a timeout for "no head".

**Fix.** The auditor goes on polling such a log [until it has answered](e14-retired-log-down-at-first.md). Its head then proves the fork, and clients are told that the log has forked.

The call is still cosigned and begins the branch, as the first call of a log without a `url` does. Answering 503 until the log answers would bring [H9](h9-two-waits-in-one-call.md) back.

**Cost.** One more request from each auditor.

**Test.** `TestAFirstCallHidesNoForkOfARetiredLogThatAnswersSlowly` (sim).
