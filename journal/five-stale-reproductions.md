# Five reproductions that no longer reached their trigger

**Problem.** Five independent scripts, written against b7e22d2, could not run or gave a false result at d59e502. Their fixes had tests only in packages and in the simulator.

| Script | Why it failed | The change | At b7e22d2 | At d59e502 and since |
|---|---|---|---|---|
| `relay/heir-loss` ([K2](bugs/k2-heir-ration.md)) | It looked in `/v1/feed`, which has no consistent old heads now. | Ask `/v1/heads` for each head, at both auditors. | 144 of 300 heads lost | All 300 arrive. |
| `relay/stale-crowd` ([K37](bugs/k37-stale-crowd.md)) | The same, so it could not have seen a leak either. | Ask `/v1/heads`. A head at either auditor is a leak. | The lone head leaves. | It waits for new crowds. |
| `operator/deaf_on_failed_save` ([K9](bugs/k9-deaf-without-directory.md)) | `init` now makes `data`. It also awaited evidence at relays, which only auditors publish. | Copy what `data` holds into the small file system, and add a healthy auditor. Require a full disk and a ready auditor before the edition. | Ready, silent and deaf for 90 s | Unready, logs why, and has the fork within seconds. |
| `operator/hung_disk_looks_healthy` ([K10](bugs/k10-hung-disk.md)) | The same wait for evidence. | Add a healthy auditor. | Ready after 100 s, with no fork | It stops answering. |
| `auditor/two-branches` ([K25](bugs/k25-one-key-two-branches.md)) | A new relay need not get ready while the only auditor is frozen. A joiner's place is now drawn, too. | Wait until the joiners answer. Read `[places]`, let 13 of 16 relays join, and require that the five after the auditor are all new. Only a 409, 422 or 503 counts as a refusal. | Two branches cosigned | The rival gets 503. |

**What they showed.** None shows its bug any more. But after `two-branches` the thawed auditor also answers 503 for the branch that its standby cosigned; at d59e502 it still did after 90 s. That costs cosignatures, and gives no wrong one.

**Tests.** Each trigger now has a test in test/e2e. Each failed with its own symptom when the nodes ran b7e22d2's binary.

| Script | Test | Takes |
|---|---|---|
| `heir-loss` | `TestADeadRelaysOldHeadsOutliveEveryOtherDiskInTurn` | 50 s |
| `stale-crowd` | `TestLateNewsOfCrowdsFreesNoHeadThatCameAfterThem` | 20 s |
| `deaf_on_failed_save` | `TestAnAuditorThatCannotSaveAnEditionSaysSoAndStillHearsForks` | 10 s |
| `hung_disk_looks_healthy` | `TestAnAuditorWhoseSyncsHangStopsAndCatchesUp`, which needs root and `strace` | 60 s |
| `two-branches` | `TestAThawedAuditorCosignsNoRivalOfItsStandbysBranchBesideNewHolders` | 11 s |

They mostly wait, and run side by side.

**Wrong guess.** That 20 old heads would do for the first. That version passed at b7e22d2 too, so the test has the script's 300.

**A sixth.** `clients/never-proven` sent crowds only between rounds, while a ticket needs one within its round. It then took a round that it had killed for one with no heads left, and printed `OK`.
With a crowd 3 s into each round, and a killed round as an error, all 256 heads are proven in the first. At b7e22d2 none is after twelve.
