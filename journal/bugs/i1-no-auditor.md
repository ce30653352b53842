# I1: a directory without an auditor crashed every relay

**Found by** an independent test of the operator's tools.

**How it showed.** The keeper removed the only auditor, to add its successor in the next edition. Within 15 s every relay ended with a division by zero, and again after each start. So did those of `init --auditors 0`.

**Cause.** A safe's refill divided the ring into as many arcs as there are auditors. The other users of that division run only for an arc that exists.

**Fix.** With no auditor the refill gets nothing, and is tried again under the next edition.

**Cost.** None.

**Test.** `TestRelaysKeepAForkThroughAnEditionWithoutAuditors` (sim).
