# K26: a list could add a key to a known log

**Found by** an independent test of `logs import --base`. A stranger's head then verified as a fork.

**Cause.** Merging took the union of the keys of entries with one origin.

**Fix.** The redesign had fixed it: a list changes a known log only if `--update` names it.

**Cost.** A real rotation needs that flag.

**Tests.** `TestAStrangersListCannotAddAKey` (internal/command/cli), `TestAListChangesAKnownLogOnlyWhenAsked` (internal/command/loglist).
