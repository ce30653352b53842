# G3 to G6: four faults of starting and stopping

**Found by** reading the operator's tools. Each was then shown by its test.

| Id | How it showed | Cause | Fix | Test |
|---|---|---|---|---|
| G3 | On Ctrl-C, `up` cut a request off after 10 s, though a node may finish it for 35. | It killed nodes after the grace that tests use. | It allows 60 s, as the systemd unit does. | `TestUpLetsItsNodesFinishTheirRequests` (cmd/treepollen) |
| G4 | A store of a later format was refused, but its files had changed. | The format was read after Pebble had rewritten its log, and after a link of the damage check was added. That check could also have set such a store aside. | The store is first opened read-only, for its format. | `TestAnotherFormatIsRefusedAndLeftAlone` (kv) |
| G5 | Drafts such as `.directory.123456` stayed after a kill. | Only the client removed its own. | A node removes them at its start, and the keeper at `sign`. | `TestDraftsOfAKilledNodeOrKeeperAreRemoved` (daemon) |
| G6 | A node refused a signed directory with a field from a later release, and went on saying ready without its new members. | Signed editions were read as strictly as the keeper's source. | Unknown fields of a signed edition are passed over; one that matters needs a new `version`. A node that still cannot read a newer edition is not ready, and says why. | `TestASignedDirectoryMayHaveFieldsOfALaterRelease` (directory), `TestANodeThatCannotReadTheKeepersNewEditionSaysSo` (sim) |

**Cost.** Each start replays the store's log twice; unmeasured. Errors in a signed edition's syntax no longer name a line.

**Not a fault.** A node on an empty disk cannot see that a new keeper has begun again at serial 1. On real processes such a node warned of its peers' directory and still heard a fork, and such an auditor cosigned nothing.
Every node with a disk refused to start and named the serial to use. With that edition all went on.
