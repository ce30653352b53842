# K251: recovered heads waited behind every newcomer

**Found** by an independent test of the road, on real processes.

**Problem.** After a clean restart of an overloaded relay, 10 to 13 of its 20 acknowledged forks missed ten minutes, while later ones passed them.

**Cause.** A line gave each client's seat one head a round, and all recovered or inherited heads of a log shared 128 seats. Each newcomer made the round longer. Nothing looked at age.

**Fix.** Once heads have been in line for 30 s, every second turn goes to the oldest, over all logs. A head then waits for at most two turns for each that came before it,
and [admission](k252-behind-its-own-address.md) bounds those.

**Test.** `TestNewcomersPassNoHeadWithoutEnd` (backlog). On real processes all 20 forks were out, the last after 97 s.

**Rejected.** A seat for each recovered head would let a liar's made-up estate take nearly all turns, and would not cure K252.

**Cost.** Beside overdue heads, a newcomer has half as many turns. A head in line takes 8 more bytes.
