# K291: two kinds of damage made every start fail

**Found by** an independent test of the operator's tools. A store whose `OPTIONS` file was cut within a line, or whose format marker was gone, was not set aside.

**Cause.** Pebble gives both as plain errors, and only known damage moves a store.

**Fix.** When a store does not open, the node looks at those two files itself. An error of the system still leaves the store alone.

**Cost.** None.

**Test.** `TestOnlyDamageMovesAStoreAside` (kv).
