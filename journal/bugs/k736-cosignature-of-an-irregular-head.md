# K736: a witness's cosignature of an irregular head did not verify

**Fixed. Found by** an independent test of the clients and connectors, on real processes.

**How it showed.** A call with a tab in an extension line got 200, and a cosignature that failed on the log's checkpoint.

**Cause.** Auditors cosign a head's canonical text, which wraps an irregular one in base64.

**Fix.** The answer to a call is signed over the text that the log signed. Pollen keeps the canonical one.

**Cost.** One more signature for such a call.

**Tests.** `TestTheCosignatureOfAnIrregularHeadVerifiesOnTheLogsText` (witness).

**What the fix broke.** `Quorum.Met` refused that answer, as an independent test found. It now takes a cosignature of either text.
