# Q3: with one auditor, new disks in turn lost folded heads

**Found by** an independent test of the operator's tools.

**How it showed.** Twenty old heads were folded. Each relay got a new disk, and then the auditor, each once the last was ready. With the log dark, none of twenty rivals was proven.

**Cause.** The auditor folded its copy and kept the hashes. Relays that make up copies keep heads, and get them only from auditors, so a new disk got nothing.

**Fix.** With under three auditors, an auditor drops no copy. One that an earlier release has folded comes back from the relays when the auditor starts.

**Cost.** Such an auditor grows with the distinct old heads, as those relays already did.

**Test.** `TestWithOneAuditorNewDisksInTurnLoseNoHeadPastTheWindow` (sim).
