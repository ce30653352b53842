# The seeded liar

An honest node must trust no field, size or name that a relay sends. `TestASeededLiarBreaksNoPromise` (sim) looks for places where one does. CI plays two seeds.

```sh
TREEPOLLEN_LONG=1 go test ./internal/rig/sim -run SeededLiar -timeout 1h -liar-seeds 100
```

## The liar

One relay of twenty is a real relay whose messages are changed by reflection (`internal/rig/distort`). It distorts its replies, its frames and its answers to canaries,
repeats its requests with distortions, and invents calls of every method that a node answers. Values are extreme, swollen, or borrowed from what it was sent.
For half of the time it instead gives the same false numbers in all its messages, since a true message would mend some lies. Three seeds in four lift its bans at once.

A new method needs no work: the liar takes its types from the nodes. The test fails if a method in the source is answered by no simulated node, if a stream's type is not listed, or if a field is of a kind that cannot be distorted. Only `daemon.clock` is exempt.

## The story and the judge

A lone client's fork waits for a crowd beside the liar, and then its relay dies. A page of the almanac is bound, and more forks come. An auditor and a relay start on empty disks, and one node on its own. Each hears only the liar at first.

| Judged | How |
|---|---|
| The five promises | Every fork is proven by every auditor in ten minutes, and acknowledged heads are found. No fork of the honest log is reported. No honest node sends the lone head, or stores or passes on a forged one. |
| Alerts | Every auditor raises the fork, and none a false charge against a log. No honest relay is blamed or cut off. |
| Readiness | Every node gets ready, and has a status. |
| Echoes | No honest node passes a swollen field on, or sends another a message that it cannot read. |
| Budgets | CPU and allocation in each simulated second, the heap, and each disk |

## What it has shown

It found [K710 and K711](bugs/k710-swollen-fields-passed-on.md). With K243's fix undone, 2 of 6 seeds fail. With K242's undone, 0 of 6 do: that lie needs one value in one field, at the right moment.

On the mended code, 32 of seeds 0 to 32 passed. The other showed a fault of the judge, which took a cursor that went back to the liar for a forged head passed on.

The first liar changed only a field here and there, and noticed neither. Judging echoes by a message's size failed too, since true messages grow as large.

## A stronger liar that was not kept

It gave the least `int64` in every duration until the first round had closed, and left all else true. A relay then restarted, so that it heard of that round late, and took a lone head.
A starting node first heard an extreme in every `int64`. Only `feed.keys` could echo to the liar. Both of CI's seeds then failed with K242's fix undone, and with K243's three guards undone.

On the mended code, one run of about 90 went over a budget, on an overloaded machine. Its figures were lost, and 66 further runs of that seed passed, with at most 142 MiB allocated in a second, of 1,024.
The cause is unknown. It may be a lie that costs a node much, which today's liar could tell too.

## What it does not cover

- It signs no lie, and forms no parcel. So what lies behind a relay's signature or a parcel's layout is seldom reached, and no disk got to 1 MiB. The rig's [malicious relays](../docs/rig.md#malicious-relays) do those by hand.
- It lies in replies only to what it is asked. Nobody asks it `almanac.quote` or `custody.bequeath`, for example.
- It does not flood, has no ally, and meets no new edition.
- A seed does not fix the order of goroutines, so a failure may not repeat.
