# K372: `check` passes a relay that gets no hand-ins

**Fixed. Found by** an independent test of the operator's tools, on real processes.

**How it showed.** A site answers `POST /v1/pollinate` with its own page and 200. `submit` fails, but `check` says that heads are taken as durable, and exits 0. It also passes a proxy that answers 404 for `/v1/collect`.

**Cause.** `handIn` (checkup/checkup.go) discards the answer's body, and nothing asks `/v1/collect`. An auditor's word that the URL takes no canary is only a note.

**Fix.** The answer is read, and each head must be `durable`. A common head gets no ticket, so `check` shows a made-up one, and wants the relay's own refusal.

**Cost.** One more request.

**Tests.** `TestTheHandInFailsIfARouteDoesNotReachTheRelay` (checkup). Its relay now refuses an unknown ticket, as a real one does.
