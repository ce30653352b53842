# K273: a newline after the keeper's key stopped JavaScript at a hand-over

**Fixed. Found by** an independent test of the clients and connectors, on real processes.

**How it showed.** The client worked until the keeper handed over, and then stayed on its edition with no error.

**Cause.** Signatures were checked with the decoded key, but hand-overs were matched by its text. A round said nothing when no directory opened.

**Fix.** Both libraries trim the key, and JavaScript refuses at once a text that is no key. For the silence, see [K340](k340-silent-rounds.md).

**Cost.** None.

**Tests.** `TestAKeepersKeyFromAFileFollowsAHandOver` (test/clients).
