# K281: locate showed the log its victim's size

**Found by** an independent test of the commands. Given two private copies, `locate` also asked the log's `urls`.

**Cause.** It replaced the log's `url` in a copy of its entry, and the further addresses stayed.

**Fix.** `source.At` takes the addresses to ask, and no others.

**Cost.** None.

**Test.** `TestLocateAsksOnlyThePlacesThatItIsGiven` (cli).
