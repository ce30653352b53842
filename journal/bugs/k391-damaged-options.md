# K391: two more kinds of damage made every start fail

**Fixed. Found by** an independent test of this round's fixes, on real processes.

**How it showed.** A flipped bit in the comparer's name in `OPTIONS`, or the loss of that file and the format marker.

**Cause.** K291's check looked only for a last newline, and missed the marker only beside options.

**Fix.** A store that does not open is also damaged if Pebble refuses its options, or if it has a manifest and no format marker. A first try looked for tables, which a young store lacks.

**Cost.** None.

**Tests.** `TestOnlyDamageMovesAStoreAside` (kv).
