# G4: a store of a later format was written to before it was refused

**Found by** reading the operator's tools, and then shown by its test.

**How it showed.** The store was refused, but its files had changed.

**Cause.** The format was read after Pebble had rewritten its log, and after a link of the damage check was added. That check could also have set such a store aside.

**Fix.** The store is first opened read-only, for its format.

**Cost.** Each start replays the store's log twice; unmeasured.

**Test.** `TestAnotherFormatIsRefusedAndLeftAlone` (kv).
