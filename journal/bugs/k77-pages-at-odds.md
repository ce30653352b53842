# K77: the pages misled in small ways

**Found by** reading them in a browser while things went wrong.

| How it showed | Cause | Fix |
|---|---|---|
| The second banner led to the first log's evidence. | All linked to one section. | Each leads to its log's own page. |
| "Every head has a verdict" stood above unresolved heads. | The count and the list were read at two moments. | The count follows the list. Evidence that the banners lack waits for the next reload. |
| An auditor with a wrong `peer_listen` looked healthy, and called the others silent. | Only a call that came in counted as hearing a node. | An answer counts too. Nodes [tell their problems](k76-green-while-stuck.md), and an auditor names another that it hears but cannot call. |
| A reload closed the section being read. | Without a script, a page cannot keep that state. | Whatever opens is on a page that stands still, a link away. |
| A relay offered evidence, and no key. | Only auditors served `/v1/logs`. | Relays do too, and give the command. |
| Banners named no node, and nodes sorted as 1, 10, 2. | | They name up to eight, and numbers sort as numbers. |

A small script could have kept the sections open. It was rejected: logs write much of the page, and "no script" is the policy's whole strength.

**What failed.** The first fix mended each log's count and still summed the old ones. The test changes the heads between the status and the list, in both directions, and caught it.

**Tests.** `TestEachBannerLeadsToItsOwnEvidenceAndNoReloadClosesIt`, `TestThePageShowsOneStateWhileHeadsAreJudged`, `TestNodesAreListedAsPeopleCount` (statuspage),
`TestANodeThatCannotBeCalledIsNamedAndCallsNoOtherSilent` (sim), `TestWarningsNameWhomTheyMean` (api), `TestStatusPage` (test/browser).
