# K414: behind the examples, a relay's health cannot be asked

**Fixed. Found by** a test of a584703 on real processes.

**How it showed.** Through the nginx example, `/readyz` gives 200 while the relay is stopped. `treepollen status URL` fails behind that and the Go service example.

**Cause.** They pass on only the clients' routes, and the nginx site answers all others with 200.

**Fix.** The example site answers 404 for paths that it does not have. `status` reads `/v1/check` if a site keeps `/v1/status` for itself. The two routes are not passed on, since a site may have its own.

**Cost.** `status` makes a second request behind a site.

**Tests.** `TestTheSiteDoesNotAnswerForItsRelaysHealth` (test/nginx), `TestStatusReachesARelayBehindASite` (cli).
