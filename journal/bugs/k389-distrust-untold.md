# K389: a round that was cut short lost the news of a distrust

**Fixed. Found by** an independent test of this round's fixes, on real processes.

**How it showed.** A run saved the edition and was killed in its wait. No later round gave an error.

**Cause.** The edition was saved at once, and what was left to tell was only in memory.

**Fix.** Both are saved in one write. The last write of a round that tells it clears it.

**Cost.** The state has the optional member `untold` until then, for which the last release's Go client would refuse the file.

**Tests.** `TestADistrustIsToldOnceAcrossRestarts` (client).
