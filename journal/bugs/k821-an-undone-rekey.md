# K821: a relay whose rekey was undone could not open its own parcels

**Fixed. Found by** an independent test of the operator's tools, on real processes. a584703 has it too.

**How it showed.** The keeper swapped a relay's `key` and `old_key` back. Its acknowledged heads stood still for up to 135 s, until it lost its lease and its heirs read them.

**Cause.** With the folder's older key listed as `key`, the node ran with that one alone, though the entry named the newer as `old_key`.

**Fix.** It runs with both, as in any other overlap (`KeysFor` in `nodedir/rekey.go`).

**Cost.** None.

**Test.** `TestANodeWorksWithBothKeysThatItsEntryNames` (nodedir). The independent test's script now gets all heads out, and auditors whose rekey is undone go on cosigning.
