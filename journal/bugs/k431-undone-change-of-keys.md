# K431: when a change of keys was undone, auditors cosigned a second history

**Found by** an independent test of [K350's fix](k350-new-key-forgets-pledge.md).

**How it showed.** Auditors cosigned a head under new keys, and the keeper listed their old ones again. They then cosigned a fork of that head. So they did when the change was undone and redone.

**Cause.** A key with any pledge of its own took over nothing, however stale that pledge was. On the way back, the auditor was not even told of its newer key.

**Fix.** A starting auditor whose last pledge is from an earlier edition asks for the pledges of its folder's other key too. If one is from a later edition, it takes that over.

**What was rejected.** A full recall of the other key at every start. Its copies fade with the disks, so any silent holder would soon stop the auditor.

**Cost.** One more round of calls at such a start; not measured.

**Limits.** Only pledges under the present keeper key are compared. Unless the entry names the undone key as its `old_key`, new disks do not copy that key's pledge, and readiness does not wait for the take-over.

**Tests.** `TestAKeyThatIsListedAgainIsBoundByWhatTheOtherCosignedMeanwhile` (witness).
