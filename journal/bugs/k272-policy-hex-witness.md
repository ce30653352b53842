# K272: a witness with a key in hex counted only under the auditor's name

**Found by** an independent test of the clients and connectors.

**How it showed.** With a policy in Sigsum's form, `pollinate` kept a head that all its witnesses had cosigned, and blamed the auditors.

**Cause.** A key in hex has no name, and the policy's label was taken for one.

**Fix.** Such a key matches a line of any name whose key ID it gives. It still counts once.

**Cost.** One hash for each such key and each unknown line; not measured.

**Test.** `TestAWitnessInHexCountsOnceUnderAnyLabel` (head).
