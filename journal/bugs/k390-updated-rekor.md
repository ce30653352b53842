# K390: `--update` joined two Rekor v2 logs at one address

**Fixed. Found by** an independent test of this round's fixes, on real processes.

**How it showed.** Auditors reported an honest head of the former log as a fork.

**Cause.** K260's guard for updates covered only CT keys.

**Fix.** No update adds a key at an address for which a trusted root has several, unless the origin names its tree.

**Cost.** A true change of key there is made by hand.

**Tests.** `TestNoUpdateJoinsTwoRekorsAtOneAddress` (loglist).
