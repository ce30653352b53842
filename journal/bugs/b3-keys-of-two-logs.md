# B3: `verify` with the keys of two logs blamed an honest log

**Fixed. Found by** an independent test of the clients.

**How it showed.** `verify --key A --key B` said that A had forked, for a CT fork of B under A's name, and for a head with A's origin that B had signed.

**Cause.** All bare keys counted as those of the named origin, and the output never said which had signed.

**Fix.** Note keys count as one log's only if they have one name. For CT heads the verdict names the key, and calls the origin unsigned. [Z5](z5-both-heads-by-another-key.md) mends what this left.

**Cost.** A change to a key of another name needs `--logs`.

**Test.** `TestTheKeyOfAnotherLogBlamesNobody` (internal/command/cli).
