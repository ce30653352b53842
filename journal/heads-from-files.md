# Heads from the files that users hold

A valid tlog-proof made `pollinate` and `submit` exit 1, a Sigsum proof gave no head, and both libraries took checkpoints only.
All these files also say which entry was looked up, and `submit` without `--logs` sends what it cannot verify.

| Option | Result |
|---|---|
| A `--format` flag, and a strict parser for each | Not built. Joined files need a format for each part, and a log could hide a fork in a spelling that only its own clients take. |
| Send whatever has a signature line | What we had. A tlog-proof inside a JSON string matches as a whole, index and all. |
| Pass over the lines that are known to surround a head; anything else is an error | Chosen: package `head/headfile`, and `client/js/files.js`. |

The first guard for unverified pieces only looked for a proof's keywords. A test that deletes every run of lines from three files
(`TestADamagedProofStaysPrivate`) showed that a hash, an `extra` line or a go.sum line then passes for an origin. Such a piece must now also start
like a checkpoint, with a first line that is none of those.

A Sigsum proof names its log in a line that is not signed. We ignore it and try each Sigsum log, as with CT's `log_id`.

rekor-monitor stores Rekor v2's checkpoints without signatures, so there is nothing to gossip in that file.

Checked once against the 80 bundles of sigstore/sigstore-conformance, with the public instance's keys: both clients open the same 29, and report an error for the other 51,
which are of other logs, have no checkpoint or are broken. From one file that is no valid JSON, Go recovers the head beside its error, and JavaScript does not.
