# K79: the cron line said that you use a log which you only fetched

**Fixed. Found by** running the documented cron line beside a forked log.

**Cause.** `pollinate` gave each fetched head to `Add`, which records its log as used.

**Fix.** Fetched heads go to `Carry`, which does not. Such a log's fork gives a warning and a file of evidence, and exit 0. If the fetched head itself conflicts, the log has lied to this machine, and the exit is still 3.
Rewording the message alone was the other option, but scripts read the status, and 4 means that something they checked may be wrong.

**Cost.** A state of version 1 does not say which logs were only fetched, so all stay used: dropping one could end a true alarm.

**Test.** `TestCronCommand` (test/clients).
