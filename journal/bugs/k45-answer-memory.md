# K45: an 8 KB answer made the client take over 700 MiB

**Found by** an independent test of the clients, `clients/answer-memory`.

**Cause.** Answers were bounded to 8 MiB after gzip, but `{},` decodes to a result of over a hundred bytes. Results were counted only afterwards.

**Fix.** `strictjson.Unmarshal` counts values before it decodes. Hand-ins, tickets, news, errors and the members of evidence go through it. The JavaScript client counts likewise.

**Cost.** One more pass over each answer at the client; unmeasured.

**Tests.** `TestAnAnswerOfTinyValuesTakesLittleMemory` (client), `TestLyingRelayCannotTakeTheEvidenceFromJavaScript` (test/clients).
