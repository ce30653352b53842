# K53: three of the operator's steps did not work as written

**Found by** an independent test of the operator's tools, once each. The other two parts of K53 are the client's and the witness's.

| How it showed | Cause | Fix | Test |
|---|---|---|---|
| After a lost `node.key` the guide says to run `keygen`, which refused the node's folder. | It refused any folder with one of its files. | It writes whichever of the key and the settings is missing, and leaves the other. | `TestKeygenReplacesOnlyWhatAFolderHasLost` (cli) |
| `alert test` exited 0 for a relay, which never sent an alert. | Only auditors read those settings. | The redesign gave relays alerts. | `TestARelayUsesTheSinksThatAlertTestTries` (daemon) |
| After a change of keeper, `quorum` stayed at 1 while auditors joined. The new `directory handover` did the same. | A signed edition spells out its defaults, and became the next source. | An edition says in a signed comment that its quorum is the default. A source with that comment and that number has none of its own. | `TestAChangeOfKeeperKeepsOnlyAChosenQuorum` (directory) |

**What was rejected.** Leaving `quorum` out of the signed file: every client would have to work out the same default.

**Cost.** One comment line, which older programs ignore. An edition that b7e22d2 signed lacks it, so sign once before a change of keeper.
