# K542: one almanac reply could update a log 32,768 times

**Found by** reading `almanac.Set.Ask`. A starting relay then walked all the log's labels for each update from a lying neighbour.

**Cause.** The reply was not compared with the question.

**Fix.** A reply is malformed if it has a log twice, or one that was not asked for. It costs nothing.

**Test.** `TestAReplyUpdatesEachLogOnce` (almanac).
