# K372: `check` passes a relay that gets no hand-ins

**Open. Found by** an independent test of the operator's tools, on real processes.

**How it showed.** A site answers `POST /v1/pollinate` with its own page and 200. `submit` fails, but `check` says that heads are taken as durable, and exits 0. It also passes a proxy that answers 404 for `/v1/collect`.

**Cause.** `handIn` (checkup/checkup.go) discards the answer's body, and nothing asks `/v1/collect`. An auditor's word that the URL takes no canary is only a note.

**A fix to try.** Read the answer as a client does, and ask `/v1/collect` too.

**Tests.** `TestTheHandInFailsIfARouteDoesNotReachTheRelay` (checkup) is expected to fail.
