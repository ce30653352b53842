# k of n keepers, signed entries, and the client's go.sum

## Problem

One key file could replace every node and log key. A keeper's key is pinned in `node.toml`, pledges, both clients' state and users' code, and none of those should change.

## The signature

| Option | Verdict |
|---|---|
| Threshold Ed25519 (FROST) | Readers would not change at all. But it needs a key ceremony and two rounds with secret nonces, and a restored backup that reuses one leaks a share. |
| Readers pin a list of keys and k | Every pin, flag and state file changes, and hand-overs need a second form. |
| **A group's key is the hash of its roster, and its signature carries the roster** | Chosen. One function changes in each reader. For 2 of 3 a signature is 228 bytes in place of 64. Released clients cannot read it. |

A sole keeper signs the short form, and then the whole with that signature inside. A group would go round twice for that, so it signs the short form alone, with a hash of the shards in it.
Different members can complete one proposal, so nodes compare editions without their first line.

A change of keepers has two stages, because the edition covers the hand-over's signatures. Leaving those out would save a turn, but let a carrier damage the line and strand later readers.

## The proposal

The first idea was to pass the unsigned edition round. A reviewer would then have to judge 256 shards' holders, unknown fields, and spellings that Go and JavaScript read differently.
So the file has the last edition, the source and the lot, and each keeper builds the edition. The proposer can still try many lots. A lot from all signers would cost another turn, and was not built.

## A bug on the way

At a start, a node took the higher serial of its two files under the *pinned* key. A key that had handed over could so return through `NODE_DIR/directory`, which operators refresh from any node.
The file must now follow from the saved edition's keeper. Test: `TestARunningNetworkMovesToTwoOfThreeKeepersAndReplacesAStolenKey`.

## Entries

Only an entry that brings a new key is checked, since keepers edit listed ones (`leaving`, `old_key`). A missing signature is refused too, or deleting a line would undo the check.
Signatures stay out of editions, where they would add 103 bytes a node that do not compress. Whoever replaces the key as well can sign anew, so the keeper must still confirm the key.

## The client's modules

A user's build had none of the server's modules, but `go.sum` had Pebble, Prometheus and the rest. The guess was that the client needed a module of its own.
The cause was that `go mod tidy` follows the tests of imported packages, and those used `hosttest`, `simlog` and a curve library. Without these three imports one module is enough, and `go test ./...` still reaches everything.
The server's requirements stay in the module graph, so they can raise the version of a module that the user has too.

## Speed with 1,000 nodes and 140 logs

Wall time on two cores of a busy machine, with files in memory, over three or four runs. Clients hold the large directory, and hand one head to a network of seven nodes.

| Step | Cause | Before | After |
|---|---|---|---|
| `sign` with 140 former keys | All keys were parsed again for each former one. Now one try usually settles all. | 684 to 775 ms | 97 to 123 ms |
| JavaScript's `add` and a round | Each step verified and parsed the directory. Now the last one is kept. | 180 to 236 ms | 67 to 98 ms |
| `pollinate` | The search for heads in the state file also ran over the directory. | 148 to 173 ms | 75 to 99 ms |

The first two were timed alternately. Bisecting the former keys lost: when none is usable it took 0.9 to 1.4 s, against 0.7.
