# K807: verify did not say that it had read one page of several

**Fixed. Found by** an independent test of the clients and connectors, on real processes.

**How it showed.** With 450 pieces under a log's old key in front, the documented command found no fork under the new key, and gave no sign that there was more.

**Cause.** One log's forks have pages too, which K738's fix overlooked.

**Fix.** `verify`, `locate` and `report` say that the file is one page, and how to fetch the next. They work offline, so they cannot fetch it.

**Cost.** None.

**Tests.** `TestVerifyReadsEveryFileThatCarriesEvidence` (cli).

**Left.** The documented command still reads only the first page. `TestTheDocumentedVerifyCommandFindsAForkOnALogsSecondPage` (cli) shows that, and is expected to fail.
