# Clients follow the directory, and its keeper

## Problem

The client package could not read the directory, and the cron client never refreshed its copy. After one auditor's key changed,
heads stayed unproven for good. A new keeper needed every operator to pin a key by hand, which cannot be asked of clients.

## Handing over

| Option | Why not |
|---|---|
| A field `next_keeper` in one edition | A client that misses that edition is stranded. |
| Both keys sign for a while | The old key must stay in use, and somebody must decide when all have moved. |
| A TOML table of hand-overs | The file would be parsed before its signature has passed. |
| **A signed comment line for each hand-over, kept in every later edition** | Chosen. One file leads from any earlier key to the present one, in at most 17 checks. |

A reader remembers the key that it reached, so a retired key is worthless against it, whatever serial it signs. A reader that has
not yet seen the hand-over can still be misled by a thief of the old key. A lost key cannot hand over.

## Refreshing

A directory of 480 nodes is too large to fetch in every round. A daily refresh would put a time in the state file, and leave a
removed auditor trusted for a day. An `ETag` is a cookie that the relay chooses. So each round names its serial, which nearly all
clients share, and gets 204 unless there is news.

The client asks the relay that it is about to use. The first address may be the log's own operator, and should not see every
round. A first idea was to ask it when heads stayed unproven, which would have told it just that. Now it is asked only when no
relay serves the directory or takes the heads, which also frees a client from removed relays that still run.
