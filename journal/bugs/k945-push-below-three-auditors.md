# K945: `push` took a network below three auditors without `--force`

**Fixed. Found by** an independent test of the operator's tools. Release a584703 has it too.

**How it showed.** A keeper's backup from when there were two auditors was signed twice and pushed, and removed the third. `sign` refuses that step. No loss was shown.

**Cause.** `CheckPush` lacked that rule of `CheckStep`.

**Fix.** Both call one function. It also holds for a directory file that was signed without the edition in use. `push` still lacks the two rules of `sign` for networks that are already below three auditors.

**Cost.** Going below three auditors on purpose needs `--force` twice, as other such removals do. The clients' test of a hand-over does that, and now gives it.

**Test.** `TestAPushDoesNotGoBelowThreeAuditors` (internal/shared/directory).
