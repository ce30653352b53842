# K414: behind the examples, a relay's health cannot be asked

**Open. Found by** a test of a584703 on real processes.

**How it showed.** Through the nginx example, `/readyz` gives 200 while the relay is stopped. `treepollen status URL` fails behind that and the Go service example.

**Cause.** They pass on only the clients' routes, and the nginx site answers all others with 200.

**A fix to try.** Pass `/readyz` and `/v1/status` on. Or answer them with 404, and let `status` fall back on `/v1/check`.

**Tests.** `TestTheSiteDoesNotAnswerForItsRelaysHealth` (test/nginx) is expected to fail. The Go service is not tested.
