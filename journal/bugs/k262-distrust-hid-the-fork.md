# K262: the round that brought a log's distrust said ok

**Fixed. Found by** an independent test of the clients and connectors, on real processes.

**How it showed.** In the first run after a forked log was distrusted, both libraries gave no error. In later runs the tutorial's updater discarded a victim's head.

**Cause.** `Add` used the old edition. The round used the new one, in which distrust ends a bystander's alarm, and had no error for distrust itself. Later, `OpenHeld` returned `ErrDistrusted` without holding the head, and programs skip `Add` after an error.

**Fix.** A round reports distrust if it has a head of that log, or if it is the first to tell of any trouble with it. `OpenHeld` holds each head that it returns with an error, so the tutorial's program is right as it was.

**Cost.** One round fails. At first all did while a head stayed unproven, which was [K386](k386-distrust-for-good.md).

**Tests.** `TestBothClientsReportWhatTheModelSays` (test/clients) runs Go and JavaScript on the same seeded stories of heads, editions and outages, against a plain model. `TestJavaScriptRefusesADistrustedLog` had expected no error from a round with such a head, and now expects it.
