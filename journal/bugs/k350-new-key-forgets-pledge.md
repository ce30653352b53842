# K350: after a planned change of keys, auditors cosigned a second history

**Found by** an independent test of the core, and one of the operator's tools.

**How it showed.** All auditors cosigned a head by witness calls, and got new keys as documented. Each then cosigned a fork of that head: a quorum on both branches.

**Cause.** Pledges and relays' cosignatures go by key, and a new key read only its own.

**Fix.** A key with no pledge of its own runs the same recall for the key that it replaces, with the same quorums and waits, and takes over the claims. That key is the entry's `old_key`, or else the folder's `old.key`, since an edition may end the overlap early. During an overlap the auditor is unready until it has pledged. A key with neither is bound by nothing, which stays the way out of a bad pledge.

**What was rejected.** Taking over the marks too: a holder that has missed the edition would replace the old key's pledge by one that does not verify under it.

**Cost.** One more search of all nodes at a new key's first start; not measured. A new key now waits for a silent holder that may have the old key's last pledge. `pledge.cosignatures` names a key. A key that has pledged under an earlier release takes over nothing.

**Tests.** `TestANewKeyIsBoundByWhatTheOldOneCosigned`, `TestANewKeyWaitsForTheLastCopyOfTheOldOnesPledge`, `TestAKeyWithNoTieToTheOldOneBeginsAnew` (witness).
