# K530: heads went uncounted if their home crashed right after keeping them

**Found by** reading the code for [K267](k267-count-on-one-disk.md), and shown in simulation.

**How it showed.** The auditors crash just after the head that takes an hour past its budget is on their disks. They come back with all heads, and never report the log.

**Cause.** Marks wait in memory for up to half a second, and a head that is offered again is not new.

**Fix.** A home notes on its disk when it last sent marks. Its first pass over its copies marks again those that came since a minute before that. Such marks renew no report. The first counter also reports at once, not at its next beat.

**Rejected.** Holding the receipt until the marks are delivered adds a call to every batch, and still leaves a gap after the copy is kept.

**Cost.** A start verifies those copies once more. They do not count for the hour of their arrival.

**Tests.** `TestHeadsCountThoughTheirHomesCrashRightAfterKeepingThem` (sim).

## The home does not come back

An independent test on real processes lost the marks of a home whose disk went within half a second, and once of one that only stayed down.

**Fix.** The other homes hold back the marks of the copies that they got in the last minute, and send them when an auditor goes down or starts (`judge/unsent.go`). To send them always would triple the marks.

**Cost.** Up to 16,384 marks in memory, about 1.5 MB, and one batch of them at such an event. They do not count for the hour of arrival either.

**Tests.** `TestHeadsCountThoughTheirHomesLoseTheirDisksRightAfterKeepingThem`, `TestHeadsCountThoughTheirHomesStayDownRightAfterKeepingThem` (sim).
