# When a client lets go of a head

## Problem

The victim of a fork holds the only copy of the evidence, and its relay may work for the log.
Such a relay can say "durable", say "refused", or give a valid proof into the hidden branch.

## Options

Each row but the last was run as a change to the client, against `go test ./client`.

| rule | result |
|---|---|
| Let go on a proof to any head that the log signed | The relay proves the head into the hidden branch. `TestLyingRelayCannotTakeTheEvidence` fails. |
| Require the quorum, but not the same origin | Another log copies the hidden tree and gets it cosigned honestly. The same test fails. |
| Take "refused" as final for the round | The head is not passed on until the next round. The same test fails. |
| Always start at the first relay | Acknowledging and dropping works for ever. Three tests fail. |
| Start after the last relay asked | Looks fairer, but one head that every relay refuses makes each round a full lap, so it always starts at the liar. Only `TestRefusedHeadDoesNotPinTheOthers` catches it. |
| **Quorum on the same log; start one relay further each round, saved before any is asked** | Kept. |

## The client does not keep pollen

The obvious client replaces its head with the pollen, and hands that in next time. Cosignatures do
not make this safe. A relay can choose among old heads that were all honestly cosigned, one of each
log, and the combination is a cookie that any colluding relay can read. For a CT head, the
cosignature does not cover the timestamp either. So pollen serves only to let heads go. This was
reasoned, not measured. The cost is that a client with no new head makes no hand-in, and adds to no
crowd.
