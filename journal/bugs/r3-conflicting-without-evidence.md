# R3: a head was conflicting, but no evidence named it

**Found by** the liars' plots, seed 125. It was shown only in the simulation.

**How it showed.** A liar spread two pieces with the same first head. An auditor kept one, and never served evidence for the other's second head.

**Cause.** That head got its verdict along with the piece that was dropped, so nothing made a piece for it later.

**Fix.** A conflicting head that is in no kept piece is judged like any other, which makes one.

**Cost.** Such pieces count towards the log's bound, as they would if the head were handed in.

**Test.** `TestLiarsBuryNothingInManyPlots`, seed 125 (sim).
