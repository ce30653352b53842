# K34: a head signed with two listed keys kept one signature

**Found by** an independent test with real heads of a log that signs with a CT key and an Ed25519 key. For someone with the second key, the pollen, the witness's checkpoint and evidence did not verify.

**Cause.** The canonical form kept the line of the preferred key alone.

**Fix.** It keeps one line for each listed key that signed, in the log's order, in Go and JavaScript. Identity is unchanged.

**A trap.** Identity follows the CT signature. A node whose directory lists only the other key can now open such an entry, finds another identity, and would have cut its
sender off as a forger. `entry.Misnamed` makes that an unknown key, as it was before.

**Cost.** Such a log's heads are a line longer, take two checks, and miss the table of settled heads if a client sends one line. A head that reaches the network with one line keeps one,
and so does one that the second would take past 64 KiB. `TestRotatedKeySignsTheSameHead` wanted the second line dropped, and now wants both in order.

**Tests.** `TestAHeadVerifiesUnderEachListedKeyThatSignedIt`, `TestASecondKeyMakesNoHeadTooLong` (head), `TestAHeadNamedByAnUnknownKeyIsNoForgery` (internal/shared/entry).
