# F1: a lying relay froze the JavaScript client

**Found by** an independent test of the clients.

**How it showed.** A relay that answered `/v1/directory` with a long run of spaces froze the client, and its page, for hours.

**Cause.** A regular expression trimmed each line in square time, before the signature check.

**Fix.** A loop. A size in evidence is also bounded before it is converted.

**Cost.** None.

**Test.** `TestARunOfSpacesDoesNotFreezeJavaScript` (test/clients).
