# U4: padding saved a forger from its ban

**Found by** reading the fix of [K34](k34-two-keys.md).

**How it showed.** A valid head, sent under another head's key with a blank line after it, counted as a head of an unknown key. It was not stored, but its sender was not cut off.

**Cause.** Any entry that was longer than its verified form was excused.

**Fix.** It must have more signature lines than were verified, and the log and size of its key.

**What is left.** A made-up line under a rival's key of the same size. No node can tell it from the line of a key that it does not know yet. It gains a liar nothing over sending a head of an unknown key.

**Cost.** None.

**Test.** `TestPaddingMakesNoMisnamedEntryInnocent` (entry).
