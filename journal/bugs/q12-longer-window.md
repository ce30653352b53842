# Q12: after the window was raised, backups never got the hashes of folded heads

**Found by** an independent test of the operator's tools.

**How it showed.** Twenty heads came after the backups and were folded. The keeper raised `window`, and each auditor in turn got its backup. With the log dark, no rival was proven.

**Cause.** An auditor fetched those hashes only if its disk was older than the present window.

**Fix.** A disk notes the serial of its last directory. One that has missed an edition, or has no note, fetches them too.

**Cost.** One more key in the store. Such a start, the first after this upgrade included, waits for the hashes of old heads if any head has been folded.

**Test.** `TestAnAuditorIsReadyOnlyWithTheHashesOfHeadsThatWereFoldedWithoutIt` (sim), with a longer window.
