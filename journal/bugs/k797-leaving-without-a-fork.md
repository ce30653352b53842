# K797: a new key and a true pin made all auditors leave their branch (caused by K357's fix)

**Fixed. Found by** an independent test of that fix, on real processes. It was never released.

**How it showed.** An honest log's proofs were down when the keeper listed its new key and pinned its checkpoint. All auditors became unready, and proven heads unresolved.

**Cause.** Under a removed key, any head that was not shown to be on the branch counted as a rival.

**Fix.** A larger head counts only once the log's hashes show that it diverges.

**Cost.** After a real theft, a running auditor leaves only when the log serves hashes, or at a restart.

**Tests.** `TestANewKeyAndATruePinMakeNobodyLeaveWhileProofsAreDown` (sim).
