# A round in one request

Every round began by asking for the directory, and any new edition cost the whole file: 91 KB for 480 nodes, or 29 KB compressed. A phone that wakes for three seconds paid a round trip for that.

## The edition is in the answer

The client could have sent its serial with the hand-in, but that shows it to the relay in every round. So the relay names its own, the same to all, and only a client that is behind asks.
A relay with old news is not believed, nor is one that names no edition: the client then asks as it did before.

The heads are now handed in before the client knows of a new edition. It applies nothing until it does, and begins again if the logs or auditors have changed. To begin again at every edition
was simpler, but would double the network's load for a round. It also began again for an edition that came from another goroutine, and so dropped a victim's evidence; `TestAnEditionInMidRoundLeavesTheVictimItsConflict` found that.

| Four heads, counted at a proxy | Requests | Sent | Received |
|---|---|---|---|
| Before | 2 | 1,005 bytes | 6,333 |
| After | 1 | 898 | 6,291 |

Five runs of each gave the same counts. The gain is the round trip; the bytes are proofs and pollen.

## Only the changes

| Way | For an edition that adds a relay | Cost |
|---|---|---|
| The whole, compressed | 29 KB | |
| A part for clients, signed apart; not built | all relays' URLs and auditors' keys, each time | another signature from every keeper |
| **The lines that changed** | 428 bytes | nodes remember eight editions, and compare once for each: 2 ms |

A node that has restarted since the client's edition gives the whole. So does every node to a new client, unless that has a bundled copy which the node has run under.
