# L2: a second report with the same first head was dropped

**Found by** an independent test of the clients' tools.

**How it showed.** Two victims set their heads against the same public checkpoint. Both reports got 200, and no auditor kept the second.

**Cause.** A piece is stored under its first head, which auditors make the forked one. `judge` puts the smaller first.

**Fix.** A piece whose key is taken is turned round, unless its first head is known to be the forked one.

**What failed.** Turning every such piece made a second piece of one fork, with an honest tip as the accused. Between nodes, only a piece that begins with a head of the branch is turned.

**Cost.** One more check of such a piece. Where neither head can be judged, two auditors that get such reports at the same moment each keep their own.

**Test.** `TestTwoReportsThatBeginWithOneHeadAreBothKept` (sim).
