# A6: a head under a removed key hid the same fork under the listed key

**Found by** an independent test of clients' requests against the promises.

**How it showed.** A fork was proven, and the log's key replaced. The victim handed in the same tree under the new key, and got `durable`. No auditor had evidence.

**Cause.** The keys of heads, copies and evidence leave out the signature, and a key that was held counted as done. [K12](k12-removed-key.md) had mended only
the relay's mix and custody, and K47 only polled heads.

**Fix.** One rule, `entry.Outdates`: a stored head that no listed key verifies gives way to the same head under a listed key. It holds for public heads, open or closed,
for homes' copies, and for a relay's settled heads. The head is then judged as a new one. Evidence gives way likewise, and keeps its date. The store replaces a record in one write,
where the rule for polled heads removed it first. A snapshot fetches again the evidence that a node holds and cannot verify. Deposits had the rule already.

**Two listed keys.** A head that came under each of two listed keys kept one signature, so its fork was hidden once that key was dropped. This seemed to need a new format,
but a checkpoint can carry a line for each key. So auditors now join the lines of a head that is unresolved or conflicting (`entry.Join`), and safes those of a deposit.
When a key is dropped, evidence is made anew from the line that is left. The first try joined only at auditors: after the loss of all their disks, the safes gave back only the later signature.
Letting the newest key's signature replace the other was not built, since it would hide the fork if that key is the one dropped.

**What is left.** If the second signature comes while the first is still on its way to an auditor, relays take it for the same head, and only one arrives. In the simulation that happened at one relay,
and at times across two. It must then be handed in again if the other key is dropped. Custody and the mix know a head by its ID, and changing that would touch every hand-in, so it was not tried.
Beside an auditor and a relay of e42b60d, the second signature was still lost on real processes, as it was before, probably because that auditor took the head.
By reading, a relay also passes on no second signature of a head that is settled there.
Homes compare copies by name, so a home that was down when its copy was replaced keeps the old one. A relay that missed the block with a new piece gets it with its next snapshot.

**Cost.** One more store look-up for each public head. The piece under the removed key is gone once it is replaced, even if that key is listed again.
Nodes of earlier releases keep their old piece, and join no lines. If a log lists further keys, an unproven head that comes again in other bytes costs its auditors and safes a few more signature checks.
A head that gains a line is judged again, and the questions to its log start afresh.

**Tests.** `TestAHeadUnderARemovedKeyHidesNoForkUnderTheListedOne` (sim), `TestACopyUnderAListedKeyReplacesOneUnderAFormerKey` (home),
`TestAForkHandedInUnderTwoListedKeysOutlivesTheFirst` and `TestAnUnresolvedForkUnderTwoListedKeysOutlivesEither` (sim). Expected to fail: `TestAForkHandedInUnderTwoListedKeysAtOnceOutlivesTheFirst` (sim).

## Two keys at once

A head's ID stood for "already on its way" in the mix's pool and flights, in the door's receipts and parking, and at the auditor's entrance. All now use `receipt.SubjectOf`: the ID and the signers' key IDs.

| Option | Why not |
|---|---|
| The signer in the head's ID | It changes every stored key, and a second key would make a new head for the budget. |
| The checkpoint's bytes | A log can sign anew for each client, and each copy would get an offer of its own. |
| Only the tables' keys, with receipts as they were | A lying hop could answer one signature with the other's receipt. |

It costs a few SHA-256 blocks for each head that goes up; unmeasured. A receipt for a head with two lines also counts without the line of a key that has left meanwhile, or that head would be offered for ever.

The same loss had three more ways, which this fix closes too:

- A relay acknowledged the second signature of a settled head and passed nothing on. Now that head goes up, unless the mirror shows it consistent.
- Homes kept the first copy of an unproven head. With one auditor, new disks then lost the second line, though the safes had had it. Homes now join lines, and compare signers when they mend.
- By reading, of two copies in one write, or in two at once, an auditor's ledger kept the first. It now looks again after the write.

**What is left.** The canonical form of an irregular head has one signature line, so its second signature is still lost. More lines would change a documented format in three verifiers, which was not tried.
A checkpoint may have four lines of its log, though a log may list more keys, so a fifth signature is lost too. That hides a fork only if the keeper then drops all the other four keys. Released clients refuse a fifth line.
`TestAnIrregularForkUnderTwoListedKeysOutlivesTheFirst` and `TestAForkUnderFiveListedKeysOutlivesTheFirstFour` are expected to fail.

**Tests.** `two_signers_test.go` (sim), where each of six ways failed before for one of the keys, and `TestAForkHandedInUnderTwoKeysOutlivesTheFirst` (e2e).

## The rest

A record of the [one store](../one-store.md) keeps a checkpoint for each further signer, beside the first, so no format changed. A reader gets the one that verifies under the listed keys,
joined with the others as far as they fit. Both tests have lost their marks.
