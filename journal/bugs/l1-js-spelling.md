# L1: the JavaScript client took a spelling that relays refuse

**Found by** an independent test of the clients. A log left the `=` off a forked root. `add` succeeded, and every relay answered `malformed` for good.

**Cause.** The client took whatever `atob` takes. The comparison with Go changed letters and digits, never padding or spaces.

**Fix.** A hash must have the 44 characters that relays and Go's verifiers want. `verify` also reads the JavaScript client's state now, which holds evidence as a string.

**Cost.** None.

**Tests.** `TestJavaScriptVerifiesAsGoDoes` (test/clients), `TestVerifyReadsEveryFileThatCarriesEvidence` (internal/command/cli).
