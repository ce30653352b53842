# K19: signed heads that other verifiers take were refused

**Found by** independent tests of the formats: spare base64 bits, blank or long extension lines, size `07`, and a CT head whose `log_id` is zeros.

**Cause.** The parser allowed one spelling of a checkpoint, which the redesign had already fixed. `log_id` was believed, though no signature covers it.

**Fix.** Zeros, which Google's library saves, count as no `log_id` everywhere. A log's `get-sth` is read without it. In a file, it is only the first key to try,
since a log could send its victim a false one.

**Cost.** A file with a false `log_id` takes a check for each CT key. A relay's CT routes still refuse a false one that is not zeros as `unknown-key`:
honest clients name many unlisted logs there, and set the member themselves.

**Tests.** `TestWhatOtherParsersTakeBecomesEvidence`, `TestACTHeadNeedsNoTrueLogID` (head), `TestALogIDOfZerosNamesNoLog` (internal/relay/intake).
