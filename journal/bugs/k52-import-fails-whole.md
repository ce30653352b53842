# K52: `logs import` failed as a whole on one entry

**Found by** an independent test of `logs import`: an empty list, a base key in its 0x05 form, or a listed log's new URL.

**Cause.** A CT log's origin follows from its URL, so a log that has moved looks like a second log with the same key, which a logs file may not have. The redesign
took empty lists and left such an entry out, but compared keys as text. It missed the 0x05 form, and keys added by `--update`.

**Fix.** CT keys are compared by their `log_id`. The entry is left out and named.

**Cost.** None.

**Tests.** `TestACTKeyOfAnotherLogIsLeftOutInAnySpelling`, `TestEmptyListsAreLists` (internal/command/loglist).
