# K944: one `[[Log]]` dropped every log above it

**Fixed. Found by** an independent test of the operator's tools. Release a584703 has it too.

**How it showed.** From a file with two `[[log]]` and then one `[[Log]]`, `init` and `logs add --base` kept the last log alone, in silence.

**Cause.** The TOML decoder matches fields without case, and begins a list anew at a spelling that it has not seen.

**Fix.** Every file that people edit is refused if it spells a table, or a key within one table, in two ways. Capitals alone lose nothing, and stay allowed so that running nodes' files still open.

**Not covered.** Two spellings of a key inside one inline table (`{key = …, Key = …}`): the last counts.

**Cost.** Such files are parsed twice.

**Test.** `TestANameInTwoSpellingsIsRefused` (internal/machine/tomlfile).
