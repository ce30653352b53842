# K21: honest heads were never proven to a client

**Found by** an independent test of the clients: `clients/never-proven`, `never-proven-new-relays` and `own-auditors`.

**Causes.** Relays could prove only what their own hashes reached, the directory was never refreshed, and a full client refused a fork. The redesign fixed those, with tickets. Two were left:

- A ticket needs a crowd after it, and the client gave up after 40 s. At the design's daily rate a crowd takes 120 s, and at night 400 s, so no round ever proved an old head.
- Pollen had the first quorum of cosignatures only, which need not be of the auditors that a client trusts.

**Fix.** The default wait doubles from a waiting head's third round on, up to eight minutes. With up to five auditors, a relay asks all and shows every cosignature.

**Not done.** Keeping a ticket for the next round would let one relay link a client's addresses. So `clients/never-proven`, whose crowds come only while no client runs, cannot pass as written;
with crowds that come 50 s into each run it passes.
With a crowd every five seconds, that script and `never-proven-new-relays` let all 256 heads go in the first round, and both still fail at b7e22d2.

**More than five auditors.** The lines of 80 auditors for 14 logs are over 100 KB, too many for every answer. So relays keep a second, **full** pollen: for each log, the settled head that most auditors have cosigned,
with all their lines. A relay renews it once in five seconds for each auditor. A client with its own auditors asks for it in every other round, while a head is left over from an earlier one.
Fetching the lines only on demand was rejected: auditors would see at which relay such a client has just been, and could link it to the head that then comes up.

**The rest.** A log that signed twice a second had only six of eight auditors on any one head. All now cosign the same [milestones](b12-busy-log-pollen.md).
Above 4,096 lines there was no full pollen. Each renewal now draws as many logs as fit, so a client needs more rounds there. There is none above 256 auditors, whose lines would make a note too long for clients.
Clients from before the full pollen never ask for it, and must be upgraded.

A log without a `url` has its witnessed heads proven. Of its other heads nobody is given a proof, so clients rightly keep them.

**Cost.** A round can take eight minutes (at first with the state file locked: [M2](m2-long-lock.md)), and its length tells the relay that a head has waited before. In a network of three to five auditors, the pollen has one or two more lines for each log.
In a larger one, each relay makes one more call to an auditor in five seconds, on a brief connection, for up to 20 KB at 14 logs. The full pollen is up to 400 s old at 80 auditors.

**Tests.** `TestAHeadIsProvenWhereCrowdsAreSlow`, `TestFullClientDropsAndRefusesNothing` (client), `TestATicketBringsWhatBecameOfEachHead` (internal/relay), `TestTheWitnessedHeadsOfALogWithoutAURLAreProvenToClients` (internal/rig/sim), `TestPollenServesAClientsOwnChoiceOfAuditors` (internal/relay/pollen), `TestLogsTakeTurnsInAFullPollenThatHasNoRoomForAll` (pollen), `TestAClientWithItsOwnAuditorsAsksForAllCosignatures` (client), `TestOnlyAClientThatAsksGetsTheFullPollen` (intake).
