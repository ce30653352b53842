# K562: in JavaScript, one log's fork hid another's set-aside head and distrust

**Fixed. Found by** an independent test of the clients, on real processes.

**How it showed.** A bystander of one log's fork got only that `ForkError` in every round. Nothing named another log, whose forked head was set aside.

**Cause.** A round threw the first error and dropped the others. Go joins them.

**Fix.** The error that is thrown has the others in `also`, and the documented snippet tells of them.

**Cost.** A program must read `also`.

**Tests.** `TestInJavaScriptAForkHidesNoOtherNews` (test/clients).
