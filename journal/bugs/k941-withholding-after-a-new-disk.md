# K941: a new disk can take back a report of withholding

**Open. Found by** an independent test of the operator's tools. Release a584703 has it too.

**How it shows.** A sole auditor gets a new disk, or all auditors do in turn while the log is unlisted. They are ready, and the log still withholds, but the report is gone for a whole `withholding`. Then it returns. It stays through a restart, and through new disks at one auditor of several while the log is listed.

**Cause (inferred, not traced).** The unresolved head comes back, but not how long questions about it have failed.

**No fix was tried.** A sole auditor would have to keep that time at relays, which may lie, and a false time would accuse an honest log. For an unlisted log, [K740](k740-report-of-an-unlisted-log.md) shows a way.

**Test.** Expected to fail, for the sole auditor: `TestAReportOfWithholdingOutlivesASoleAuditorsDisk` (internal/rig/sim).
