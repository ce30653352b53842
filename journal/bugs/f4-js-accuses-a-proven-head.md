# F4: the JavaScript client accused a proven head

**Found by** an independent test of the clients.

**How it showed.** With overlapping rounds, a lying relay made the client accuse a proven head for good.

**Cause.** A round stored its accusation again after another had let the head go.

**Fix.** Only a held head can be accused.

**Cost.** None.

**Test.** `TestJavaScriptLetsAProvenHeadGoAndAccusesOnlyHeldOnes` (test/clients).
