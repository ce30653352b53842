# K387: an honest removal of a key failed all later rounds

**Fixed. Found by** an independent test of this round's fixes, on real processes.

**How it showed.** One unproven head under the old key made the cron line exit 1 until the state was moved aside.

**Cause.** K261's fix reported the head in every round, though nothing that a program does can prove it.

**Fix.** One round reports it, and the state marks the head as `told`. A round with a worse error does not count, since a program may look only at that. The head stays; `SetAside` counts it and `pollinate` warns. The mark goes when the key is back.

**Cost.** The state has an optional member, for which the last release's Go client would refuse the file. The one error also comes for a head that was only fetched, if its log is in use.

**Tests.** `TestBothClientsReportWhatTheModelSays` (test/clients).
