# K50: SIGTERM cut requests off, and SIGHUP ended a node

**Found by** an independent test of the operator's tools (`operator/sigterm_cuts_request`), and by reading.

**How it showed.** A slow client got no answer if it was still sending 3 s after SIGTERM; at an auditor, 2 s. SIGHUP ended a node, and systemd
takes that for a clean exit, so the unit did not restart it.

**Cause.** The time for draining was shorter than a request may take to arrive.

**Fix.** It is now that time and 5 s more. `serve` takes no notice of SIGHUP, and the unit has `Restart=always`.

**Cost.** One slow client can hold a stop for 20 s at a relay, and 35 s at an auditor. A second signal ends it at once, and `treepollen up` does
so after 10 s. A client that is slow both to send and to read can still be cut off.

**Test.** `TestASlowRequestOutlastsSIGHUPAndSIGTERM` (e2e).
