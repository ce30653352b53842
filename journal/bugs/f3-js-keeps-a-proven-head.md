# F3: the JavaScript client kept a proven head after a change of keys

**Found by** an independent test of the clients.

**How it showed.** After a log's keys changed, a head was proven in every round and never let go.

**Cause.** Stored heads were matched by their whole note, whose signature lines follow the keys.

**Fix.** They are matched by their text.

**Cost.** None.

**Test.** `TestJavaScriptLetsAProvenHeadGoAndAccusesOnlyHeldOnes` (test/clients).
