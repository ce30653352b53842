# Z5: `verify` with several keys still blamed an honest log

**Fixed. Found by** an independent test of the fixes to the clients.

**How it showed.** It said that A had forked when B had signed both heads with the origin of A, or when two keys in DER had signed one head each.

**Cause.** The fix of [B3](b3-keys-of-two-logs.md) named the key only for CT, and took all keys in DER for those of one log.

**Fix.** A key in DER stands alone. Given the keys of several logs, the verdict names the key that signed, unless its name is the origin. The exit status is then still 0: that key did sign two histories.

**Cost.** Evidence across a change of a key in DER needs `--logs`.

**Test.** `TestOfSeveralKeysVerifyBlamesOnlyTheSigner` (internal/command/cli).
