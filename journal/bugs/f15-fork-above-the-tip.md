# F15: dropping a log's old key erased a fork under its new key

**Found by** an independent test of the fix for [A5](a5-evidence-under-two-keys.md). **Fixed.**

**How it showed.** With both keys listed, a witness call showed a fork under the new key, and its evidence had the tip under the old one. Once the keeper dropped the old key, no node listed a fork.

**Cause.** Auditors accused the head again only by the mirror's root at its size. The mirror has none above its tip, and few for a log without a `url`.

**Fix.** They also use the proofs of the outdated piece, which they read under the [former keys](../../docs/directory.md#former-keys). So the edition must come from this release's `sign`.

**Cost.** Each outdated piece is verified at each start and edition.

**Test.** `TestAForkAboveTheTipOutlivesTheKeyOfItsOpponent` (sim).
