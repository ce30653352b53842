# The decisions

Each page has a problem, the options with their numbers, and what failed. A page tells of the code of its day; [the docs](../docs/architecture.md) tell of today's. [The bugs](README.md) have a list of their own.

## Where the time goes

- [Where the time goes](where-the-time-goes.md)
- [What a head costs, and what it must cost](roofline.md)
- [The baseline](baseline.md)
- [What a node costs when little happens](background-cost.md)
- [A third of the CPU, and what stands before a tenth](a-third-of-the-cpu.md)
- [Settings of the runtime and the compiler gain too little](runtime-trials.md)
- [Fewer and cheaper signature checks](key-tables.md)
- [The memory of an old idle node](idle-memory.md)
- [What 480 nodes showed that 72 did not](full-scale.md)
- [Why 480 nodes collapse on one machine](one-machine.md)
- [What the fixes since a584703 cost](cost-of-the-fixes.md)
- [Figures from before beats, credits and the almanac](figures-of-the-first-road.md)
- [ML-DSA-44](ml-dsa.md)
- [A cheaper frame, and fewer wake-ups](a-cheaper-frame.md)

## The door

- [The door and admission under overload (K71)](door-and-admission.md)
- [The door at its limit](door-at-its-limit.md)
- [The door on a plain server and a fair queue](door-plain-server.md)
- [A connection for each request](door-sockets.md)
- [What the door remembers, and what a probe can learn](door-tickets.md)
- [Intake's HTTP server](intake-http-server.md)
- [Overload and floods at intake](intake-overload.md)
- [The table of settled heads](intake-table.md)
- [A look-up in the almanac](page-look-up.md)
- [Smaller answers](small-answers.md)
- [The busiest relay's core](busiest-relay.md)
- [New heads on one core](new-heads-on-one-core.md)
- [Where the p99 under attack came from](latency-under-attack.md)
- [Why 5% of the peak's hand-ins were late](peak-and-front-proxies.md)

## The almanac and the heartbeat

- [The almanac](almanac.md)
- [Every relay has the whole almanac](whole-almanac.md)
- [The heartbeat](heartbeat.md)

## Custody

- [Custody: parcels on a beat](custody-beat.md)
- [Custody: fewer calls and syncs](custody-calls.md)
- [Two relays to open a parcel, in a network of four](custody-escrow.md)
- [Custody: append-only files for parcels](custody-files.md)
- [Custody: how long to gather heads for a parcel](custody-group-commit.md)
- [Custody: finding heirs without agreement](custody-heirs.md)
- [The lease, and custody under ordinary traffic](custody-lease.md)
- [Sealed custody, or an acknowledgement after the mix](custody-or-late-ack.md)
- [Custody: explicit frees, and a key that the owner can derive](custody-recovery.md)
- [A second look at custody with shared keys](custody-second-look.md)
- [Custody: copies outside the owner's zone](custody-zones.md)
- [Judging custody with liars in the worst places](liars-by-place.md)

## The mix

- [The readable first hop against a blind one](mix-blind-hop.md)
- [A grid of roads, and when to offer again](mix-grid.md)
- [The hold, and how patience follows the traffic](mix-hold.md)
- [What makes a pooled crowd](mix-pooled-crowd.md)
- [The road from a crowd to a feed](mix-road.md)
- [Rounds of the whole network](mix-rounds.md)
- [A test of the way up failed by chance](unlucky-walks.md)

## The road

- [The auditors' end of the road](road-at-the-auditors.md)
- [Flow control for the new road](road-flow-control.md)
- [What an independent test found in the new road](road-second-look.md)
- [Streams, the runner and the backlog](road-streams-and-runner.md)
- [K70: the switch to the new road](road-switch.md)
- [Results in waves](road-waves.md)
- [The sparse road](the-sparse-road.md)
- [Replays on the road](replays-on-the-road.md)
- [A head from the backlog's disk is not verified twice](backlog-read-back.md)
- [The road's beat does not give way to the door](the-beat-goes-first.md)
- [Braking the road](braking-the-road.md)
- [The narrow waist](the-narrow-waist.md)

## Overload

- [The collapse as a test that needs no quiet host](simulated-overload.md)
- [`retry` must not multiply](retry-must-not-multiply.md)
- [Spooling the heads that a relay turns away](spooling-unread-heads.md)
- [Slow is not gone](slow-is-not-gone.md)
- [A second look at admission and at sharing the road (K89)](admission-second-look.md)
- [The overload cases, run by run](overload-cases.md)
- [Why a saturated network did not recover](recovery-from-saturation.md)
- [A partition at the edge of capacity](partition-at-the-edge.md)
- [Two suspicions that were no new bugs](full-pool-and-slow-drain.md)
- [One bound for an auditor's public port](auditor-guard.md)
- [One pool, and the floor under overload](one-pool-and-the-floor.md)

## Judging and logs

- [Old heads go to homes, and a receipt comes back](homes-and-receipts.md)
- [What an old head costs its auditors](old-heads-at-the-auditors.md)
- [An old fork among many old heads](old-forks-and-the-throttle.md)
- [Heads that wait for their log](heads-that-wait-for-their-log.md)
- [A slow log got more work](a-slow-log-got-more-work.md)
- [Following a flaky log, without telling it anything](following-a-log.md)
- [Keeping to a log's rate](log-rate.md)
- [Logs that are slow, stale in part or under load](logs-under-load.md)
- [Four thousand idle logs](idle-logs.md)
- [A mirror's answers: no lock, no trace, no disk for a miss](mirror-questions.md)
- [A mirror is one pruned Merkle tree](mirror-storage.md)
- [Relays follow auditors' mirrors](relays-follow-auditors.md)
- [Counting a log's heads by when it signed them](tag-dating.md)
- [Burying a fork under a spent quota](burying.md)
- [Two rivals made two pieces of evidence](rivals-twice.md)
- [A restart could briefly end a report of withholding](stall-at-the-limit.md)
- [A wiped auditor dated a fork before it had come](first-seen-too-early.md)
- [What a never-seen head costs at its home](a-never-seen-head.md)

## The witness

- [How an auditor remembers what it cosigned](pledges.md)
- [Searching for a pledge](searching-for-a-pledge.md)
- [Where pins and first calls went wrong](pins-and-first-calls.md)
- [An auditor that its standby had passed cosigned nothing more](loose-chains.md)
- [One witness for a thousand logs](witness-of-many-logs.md)
- [Notes and the witness, against the specifications](against-the-specifications.md)

## Feeds and peers

- [Feeds of signed, numbered blocks](feeds-signed-blocks.md)
- [Counting a flood against its publisher](feeds-stamps.md)
- [Feeds: a quick stream and a sure sweep](feeds-stream-and-sweep.md)
- [Heads come down on a beat](the-beat.md)
- [Visits that cost only what differs](visit-sketches.md)
- [Who may vouch for a starting auditor](vouching.md)
- [One change of protocol: named fields and typed errors](peer-protocol-3.md)
- [A fail-stop store, a small transport, and ordinary goroutines](store-and-transport.md)

## Storage

- [One replicated store](one-store.md)
- [Six gaps in the first version of the one store](store-gaps.md)
- [A plain runtime, and a store for two kinds of load](store-tuning.md)
- [Mending that costs what differs](mending-from-memory.md)
- [Folding heads into hashes](folding.md)
- [What a relay keeps](relay-retention.md)
- [Copies in bulk](copies-in-bulk.md)
- [An auditor at 10^9 heads a month](a-billion-heads.md)
- [Logs that sign for each client](signing-afresh.md)

## The directory

- [The directory is signed TOML, and the node keeps two copies](directory-file.md)
- [Placement: drawn by the keeper, and written down](placement.md)
- [The ring is a salted hash of names](ring-order.md)
- [k of n keepers, signed entries, and the client's go.sum](several-keepers.md)
- [Clients follow the directory, and its keeper](keeper-hand-over.md)
- [Large editions](large-editions.md)
- [Zones and editions with 60 relays and 12 auditors](zones-at-size.md)
- [Several relays behind one URL](sites.md)

## Heads and clients

- [One head, one spelling](head-identity.md)
- [Who checks a signature](head-verifier.md)
- [Heads from the files that users hold](heads-from-files.md)
- [Heads that others take](odd-heads.md)
- [When a client lets go of a head](client-retirement.md)
- [How a client learns of a fork](client-verdicts.md)
- [A round in one request](one-request.md)
- [Bulletins: when a round is an all-clear](bulletins.md)
- [Policies, and logs with several addresses](policies-and-addresses.md)
- [Acting on a fork](acting-on-a-fork.md)

## What operators see

- [Canaries](canaries.md)
- [Alerting once for each episode](alert-episodes.md)
- [Drawing a fork without knowing where it began](status-page.md)
- [Messages that missed the cause](messages-that-missed-the-cause.md)

## The rig

- [A load generator that offers 150,000 hand-ins a second](rig-load-generator.md)
- [The rig has no controller](rig-without-a-controller.md)
- [Keeping the rig out of the figures](the-rig-apart.md)
- [Tools to measure the network that users will have](measuring-tools.md)
- [Why the rig did not show that old heads broke the network](honest-traffic.md)
- [A log of 10^9 entries that stores nothing](simulated-log.md)
- [What the checker records, and what it may conclude](checker-record.md)
- [The observer changed what it measured](observer.md)
- [The rig missed evidence on a new disk](observer-after-a-new-disk.md)
- [What the malicious relays found](malicious-relays.md)
- [The seeded liar](seeded-liar.md)
- [The random operator](random-operator.md)
- [What porting the simulation found](porting-the-simulation.md)

## Checks and tests

- [An outside check of the promises](last-check.md)
- [The last record against every promise](last-record.md)
- [Where the docs contradicted each other](contradictions.md)
- [The tests that changed for the door](tests-changed-for-the-door.md)
- [The tests that changed for the heartbeat](tests-changed-for-the-heartbeat.md)
- [The tests that changed for the store](tests-changed-for-the-store.md)
- [The tests that changed for the waist](tests-changed-for-the-waist.md)
- [The tests that were eased before a584703](eased-tests.md)
- [Five reproductions that no longer reached their trigger](five-stale-reproductions.md)
- [The time that CI takes](ci-time.md)
