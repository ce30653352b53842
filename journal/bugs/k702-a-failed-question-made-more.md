# K702: a log that failed every question got several more for each

**Fixed.** It is a part of [K141](../a-slow-log-got-more-work.md).

**Found by** reading the code for the causes of overload. It was shown in the simulation only.

**Cause.** After a failed question, a home asks for up to six other links, so that no log can hide a fork by refusing one. It did so for every open head, even while no link was served at all.

**Fix.** While the last such search has got no link, about 16 open heads in a pass search, drawn by lot. One link that is served ends that. Nothing changes for a log with up to 16 open heads.

**Test.** `TestALogThatFailsEveryLinkIsNotAskedForMore` (sim): in two minutes, 400 heads cost such a log 11,800 requests before, and 3,900 after.

**Cost.** If a log fails all links of many heads, and only some of a fork's, that fork is proven later. It is public meanwhile, and the log is reported for withholding as before.

**Not taken.** Searching only after a refusal: a log that hangs or gives an error of the server on one link would then hide its fork. Searching only for one suspect: another head could keep that place.
