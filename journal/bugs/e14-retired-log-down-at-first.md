# E14: a retired log that was down when its branch began was never asked again

**Found by** an independent test of the fix for [I9](i9-slow-retired-log.md). **Fixed.**

**How it showed.** A retired log failed for three seconds, just as a forked head came by a witness call or a hand-in. That head began the branch, and no fork was listed.

**Cause.** A retired log was polled only for open heads, and the head that begins a branch is not open. I9's fix added one poll, and only for a call.

**Fix.** An auditor polls a retired log with a branch until it has answered once, unless one of its largest public heads was polled. That replaces I9's single poll.
The branch stays where it began, and the victim learns that the log has forked.

**Cost.** A retired log with a `url` that has never answered is polled with back-off for good. Remove the `url` of one that is gone.

**Test.** `TestARetiredLogThatWasDownWhenItsBranchBeganIsAskedAgain` (sim).
