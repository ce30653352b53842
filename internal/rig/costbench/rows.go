package main

import (
	"context"
	"errors"

	"golang.org/x/sync/errgroup"

	"keelstone.example/treepollen/internal/api"
)

// A row is one line of the cost table. Each call of measure is one repeat, and
// runs everything that the row compares, one after the other.
type row struct {
	name, about string
	measure     func(context.Context, *bench) ([]figure, error)
}

type figure struct {
	name  string
	value float64
}

const noteMarker, noteFiller = "— ", "— filler.example %012d\n"

const jsonMarker, jsonFiller = `"tree_size"`, `"filler":%d,`

var rows = []row{
	againstBare("settled", "4 settled Ed25519 checkpoints, kept alive", plainLoad),
	againstBare("tls", "the same, with a new TLS connection each", func(b *bench) load {
		l := plainLoad(b)
		l.tls = b.tlsConfig(false)
		return l
	}),
	againstBare("tls-resumed", "the same, resuming the session", func(b *bench) load {
		l := plainLoad(b)
		l.tls = b.tlsConfig(true)
		return l
	}),
	againstBare("pollen", "4 settled checkpoints, with the pollen of 8 logs and 4 proofs", func(b *bench) load {
		l := plainLoad(b)
		l.path, l.check = api.PollinatePath+"?pollen=1", remembering(b.checkProofs)
		return l
	}),
	againstBare("cosigned", "4 settled checkpoints with 3 cosignatures each", func(b *bench) load {
		return b.settledLoad(api.PollinatePath, b.checkpoints(b.world.notes, 3))
	}),
	againstBare("static-ct", "4 settled CT checkpoints", staticCTLoad),
	againstBare("honeybee", "4 settled CT heads in ct-honeybee's JSON", honeybeeLoad),
	againstBare("gossip", "4 settled CT heads in the JSON of the gossip draft", gossipLoad),
	againstBare("miss", "4 settled Ed25519 checkpoints that miss the table", func(b *bench) load {
		return respelled(plainLoad(b), noteMarker, noteFiller)
	}),
	againstBare("miss-static-ct", "4 settled CT checkpoints that miss the table", func(b *bench) load {
		return respelled(staticCTLoad(b), noteMarker, noteFiller)
	}),
	againstBare("miss-honeybee", "the same in ct-honeybee's JSON", func(b *bench) load {
		return respelled(honeybeeLoad(b), jsonMarker, jsonFiller)
	}),
	againstBare("miss-gossip", "the same in the draft's JSON, which names no log", func(b *bench) load {
		return respelled(gossipLoad(b), jsonMarker, jsonFiller)
	}),
	againstEtcd("new", "the best rate of new heads at p99 under 50 ms, 1 and 4 a hand-in, while the mix publishes them", 0),
	againstEtcd("new-unmixed", "the same from 49 clients, so that none leaves the relay", tooFewForCrowd),
	{"sustained", "12,000 new heads a second, for longer than the pool lasts", measureSustained},
	{"acknowledgement", "500 new heads a second, with a custodian paused and one killed", measureAcknowledgement},
	{"overload", "new heads at 3 times the best rate, beside 500 settled hand-ins a second", measureOverload},
}

func plainLoad(b *bench) load {
	return b.settledLoad(api.PollinatePath, b.checkpoints(b.world.notes, 0))
}

func staticCTLoad(b *bench) load {
	return b.settledLoad(api.PollinatePath, b.checkpoints(b.world.ct, 0))
}

func honeybeeLoad(b *bench) load { return b.settledLoad(honeybeePath, b.sths("sths")) }

func gossipLoad(b *bench) load { return b.settledLoad(gossipPath, b.sths("v1")) }

// againstBare is a row that gives the same load to the yardstick and to a relay.
func againstBare(name, about string, newLoad func(*bench) load) row {
	return row{name, about, func(ctx context.Context, b *bench) ([]figure, error) {
		l, relay, bare := newLoad(b), b.relay, b.bare
		if l.tls != nil {
			relay, bare = b.relayTLS, b.bareTLS
		}
		if err := warmUp(ctx, relay, l); err != nil {
			return nil, err
		}
		base, baseErr := b.measure(ctx, bare, asBare(l))
		got, err := b.measure(ctx, relay, l)
		return []figure{
			{"bare /s", base.rate()},
			{"relay /s", got.rate()},
			{"ratio", got.rate() / base.rate()},
			{"p99 ms", quantile(got.acknowledged, 0.99)},
			{"bare CPU µs", base.cpuEach()},
			{"relay CPU µs", got.cpuEach()},
			{"retries", float64(len(got.retried))},
		}, errors.Join(baseErr, err)
	}}
}

// bestRate takes new heads in a closed loop, between two rests, so that no load
// pays for another.
func (b *bench) bestRate(ctx context.Context) (measurement, error) {
	const ceiling = 40_000 // more signatures a second than a core can check
	if err := b.settle(ctx); err != nil {
		return measurement{}, err
	}
	best, err := b.measure(ctx, b.relay, b.newHeadLoad(int(ceiling*b.duration.Seconds())))
	return best, errors.Join(err, b.settle(ctx))
}

func measureOverload(ctx context.Context, b *bench) ([]figure, error) {
	best, err := b.bestRate(ctx)
	if err != nil {
		return nil, err
	}
	flood := b.newHeadLoad(int(3*best.rate()*b.duration.Seconds()) + 1)
	flood.rate, flood.connections = 3*best.rate(), 3000
	settled := plainLoad(b)
	settled.rate = 500

	var over measurement
	var beside tally
	var group errgroup.Group
	group.Go(func() (err error) { over, err = b.measure(ctx, b.relay, flood); return })
	group.Go(func() (err error) { beside, err = settled.run(ctx, b.relay.addr, b.duration); return })
	err = group.Wait()
	return []figure{
		{"best /s", best.rate()},
		{"best p99 ms", quantile(best.acknowledged, 0.99)},
		{"answered /s", float64(len(over.acknowledged)+len(over.retried)) / over.elapsed.Seconds()},
		{"through /s", over.rate()},
		{"ratio", over.rate() / best.rate()},
		{"through p99 ms", quantile(over.acknowledged, 0.99)},
		{"retry p99 ms", quantile(over.retried, 0.99)},
		{"settled p50 ms", quantile(beside.acknowledged, 0.5)},
		{"settled p99 ms", quantile(beside.acknowledged, 0.99)},
		{"settled retries", float64(len(beside.retried))},
		{"memory MiB", float64(over.memory) / (1 << 20)},
	}, err
}
