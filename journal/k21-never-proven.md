# K21: honest heads were never proven to a client

**Found by** an independent test of the clients: `clients/never-proven`, `never-proven-new-relays` and `own-auditors`.

**Causes.** Relays could prove only what their own hashes reached, the directory was never refreshed, and a full client refused a fork. The redesign fixed those, with tickets. Two were left:

- A ticket needs a crowd after it, and the client gave up after 40 s. At the design's daily rate a crowd takes 120 s, and at night 400 s, so no round ever proved an old head.
- Pollen had the first quorum of cosignatures only, which need not be of the auditors that a client trusts.

**Fix.** The default wait doubles from a waiting head's third round on, up to eight minutes. With up to five auditors, a relay asks all and shows every cosignature.

**Not done.** Keeping a ticket for the next round would let one relay link a client's addresses. So `clients/never-proven`, whose crowds come only while no client runs, cannot pass as written;
with crowds that come 50 s into each run it passes.

**Open.** With more auditors, a client that trusts only some, or wants more than the directory's quorum, may never let a head go. It loses nothing, and warns. The lines of 80 auditors
for 14 logs are over 100 KB an answer, and auditors poll at different moments, so they need not cosign one head. That takes a new exchange with a proof to each auditor's head.

A log without a `url` has its witnessed heads proven. Of its other heads nobody is given a proof, so clients rightly keep them.

**Cost.** A round can take eight minutes (at first with the state file locked: [M2](m2-long-lock.md)), and its length tells the relay that a head has waited before. In a network of three to five auditors, the pollen has one or two more lines for each log.

**Tests.** `TestAHeadIsProvenWhereCrowdsAreSlow`, `TestFullClientDropsAndRefusesNothing` (client), `TestATicketBringsWhatBecameOfEachHead` (internal/relay), `TestTheWitnessedHeadsOfALogWithoutAURLAreProvenToClients` (internal/rig/sim), `TestPollenServesAClientsOwnChoiceOfAuditors` (internal/relay/pollen), whose case of eight auditors is expected to fail.
