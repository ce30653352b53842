# K543: a lying owner could have one parcel given back without end

**Found by** reading custody's `deliver`, and shown in a unit test.

**Cause.** Any accepted piece reset the count of failures. An owner could take a piece and then claim to have nothing, in turn.

**Fix.** A piece must be taken whole, and only a new furthest byte resets the count.

**Test.** `TestAnOwnerThatKeepsLosingPiecesEndsThePass` (custody).

**Cost.** An owner that restarts amid a parcel on a bad link may have to wait for the next pass.
