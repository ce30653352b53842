# K950: relays that were cut off with one auditor gave an all-clear

**Fixed. Found by** an independent test of the core, on real processes. a584703 has it too.

**How it showed.** One of three zones was cut off, and a log forked outside it. The zone's auditor answered `/v1/forks` with 503. Its two relays listed no forks, so `pollinate` exited 0 there.

**Cause.** [K883's fix](k883-a-lone-relay-gives-an-all-clear.md) counted any auditor in touch as a way to news.

**Fix.** An auditor tells its followers when it is outnumbered. A relay that has heard only such auditors for 30 s marks its list as partial, or gives 503.

**Test.** `TestRelaysThatAreCutOffWithOneAuditorGiveNoAllClear` (sim). On real processes both relays now give 503.

**Cost.** One more flag in the peer protocol, sent only when set. A round that needs the list fails if all of a client's relays are in such a zone.

**A restart.** An independent test of the fix restarted the zone's auditor. One that has not caught up never says that it is outnumbered, so the all-clear came back.
A relay's link now keeps that word until the auditor has caught up. `TestTheRestartOfACutOffAuditorBringsNoAllClear` (sim) shows it.

**What that left.** An auditor that started before it had noticed the cut never said so.
Another independent test showed two more ways on real processes. The word goes with the link if the auditor is only a stand-in for that relay (5 of 5 runs), and with a restart of the relay (4 of 4).
By reading: a relay that reaches even that auditor only through another relay is not told. K883's old pollen applies here too.

**The whole kind.** Each way lost a word that something is wrong. [Bulletins](../bulletins.md) have replaced that flag with a word that all is well, which runs out.
`TestRelaysThatAreCutOffWithAStartingAuditorGiveNoAllClear` and `TestNoRelayOfACutOffZoneGivesAnAllClear` (sim) have the four ways.
