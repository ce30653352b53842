package main

import (
	"context"
	"errors"
	"fmt"
	"time"
)

const (
	// latencyLimit is the p99, in milliseconds, up to which a rate counts.
	latencyLimit = 50
	// tooFewForCrowd is a number of visitors that never lets the mix release a head.
	tooFewForCrowd = 49
	// In a network of spareRelays, all others are a relay's custodians, and it needs 4 of the 6.
	spareRelays = 7
	// burstHeads is as many as a relay keeps waiting for the mix.
	burstHeads = 100_000
)

// ladder is the writes that are in flight in each step of a search for the best rate.
var ladder = []int{32, 64, 128, 192, 256, 384, 512}

// climb returns the best step whose p99 is under latencyLimit, with no write
// turned away. It gives up after two others in a row, and may so find no rate.
func climb(step func(inFlight int) (measurement, error)) (best measurement, err error) {
	best.elapsed = time.Second
	misses := 0
	for _, inFlight := range ladder {
		got, err := step(inFlight)
		if err != nil {
			return best, err
		}
		if quantile(got.acknowledged, 0.99) >= latencyLimit || len(got.retried) > 0 {
			if misses++; misses == 2 {
				break
			}
			continue
		}
		if misses = 0; got.rate() > best.rate() {
			best = got
		}
	}
	return best, nil
}

// bestOfRelay climbs with new heads from so many visitors (0: millions).
func (b *bench) bestOfRelay(ctx context.Context, perHandIn, visitors int) (best measurement, published float64, err error) {
	err = b.onFreshNetwork(ctx, func(b *bench) (err error) {
		l := b.unseenLoad(burstHeads, perHandIn)
		l.visitors = visitors
		published, err = b.publishedDuring(func() (err error) {
			best, err = climb(func(inFlight int) (measurement, error) {
				l.connections = inFlight / perHandIn
				got, err := b.measure(ctx, b.relay, l)
				if got.elapsed < b.duration { // the heads ran out
					got.acknowledged = nil
				}
				return got, err
			})
			return err
		})
		return err
	})
	return best, published, err
}

func (b *bench) bestOfEtcd(ctx context.Context) (best measurement, err error) {
	err = b.apart(func(b *bench) error {
		leader, err := b.startEtcd(ctx)
		if err != nil {
			return err
		}
		if _, err := putInto(ctx, leader, ladder[0], time.Second/2); err != nil {
			return err
		}
		best, err = climb(func(inFlight int) (m measurement, err error) {
			m.tally, err = putInto(ctx, leader, inFlight, b.duration)
			return m, err
		})
		return err
	})
	return best, err
}

// againstEtcd is a row that finds the best rate of new heads, one and four to a hand-in.
func againstEtcd(name, about string, visitors int) row {
	return row{name, about, func(ctx context.Context, b *bench) (figures []figure, err error) {
		var etcd measurement
		if b.etcd != "" {
			if etcd, err = b.bestOfEtcd(ctx); err != nil {
				return nil, err
			}
			figures = []figure{{"etcd puts/s", etcd.rate()}, {"etcd p99 ms", quantile(etcd.acknowledged, 0.99)}}
		}
		for _, perHandIn := range []int{1, headsPerHandIn} {
			best, published, err := b.bestOfRelay(ctx, perHandIn, visitors)
			if err != nil {
				return nil, err
			}
			add := func(name string, value float64) {
				figures = append(figures, figure{fmt.Sprintf("%d: %s", perHandIn, name), value})
			}
			heads := best.rate() * float64(perHandIn)
			add("heads/s", heads)
			if b.etcd != "" {
				add("ratio", heads/etcd.rate())
			}
			add("p99 ms", quantile(best.acknowledged, 0.99))
			add("CPU µs", best.cpuEach()/float64(perHandIn))
			add("public/s", published)
		}
		return figures, nil
	}}
}

func acknowledgementRow(name string, rate float64) row {
	about := fmt.Sprintf("%.0f new heads a second, with a custodian paused and one killed", rate)
	return row{name, about, func(ctx context.Context, b *bench) ([]figure, error) { return measureAcknowledgement(ctx, b, rate) }}
}

// measureAcknowledgement times new heads with all relays up, with a custodian
// paused, and with another one killed. Each fault strikes while the load runs.
func measureAcknowledgement(ctx context.Context, b *bench, rate float64) (figures []figure, err error) {
	larger := *b
	larger.relays = spareRelays
	err = larger.onFreshNetwork(ctx, func(b *bench) error {
		l := b.unseenLoad(int(rate*(3*b.duration.Seconds()+2)), 1)
		l.rate, l.connections = rate, 1000
		if _, err := l.run(ctx, b.relay.addr, time.Second); err != nil {
			return err
		}
		paused, killed, nothing := b.processes[2], b.processes[3], func() {}
		for _, phase := range []struct {
			name         string
			strike, mend func()
		}{{"all up", nothing, nothing}, {"paused", paused.Pause, paused.Resume}, {"killed", killed.Kill, nothing}} {
			time.AfterFunc(b.duration/10, phase.strike)
			got, err := b.measure(ctx, b.relay, l)
			if phase.mend(); err != nil {
				return err
			}
			figures = append(figures,
				figure{phase.name + " p50 ms", quantile(got.acknowledged, 0.5)},
				figure{phase.name + " p99 ms", quantile(got.acknowledged, 0.99)},
				figure{phase.name + " retries", float64(len(got.retried))})
		}
		return nil
	})
	return figures, err
}

// measureSustained goes on after the relay's pool has filled, when it can
// acknowledge no faster than the mix publishes.
func measureSustained(ctx context.Context, b *bench) (figures []figure, err error) {
	const rate, fill, watch = 12_000, 22 * time.Second, 10 * time.Second
	err = b.onFreshNetwork(ctx, func(b *bench) error {
		l := b.unseenLoad(int(rate*(fill+watch).Seconds()), headsPerHandIn)
		l.rate, l.connections = rate/headsPerHandIn, 3000
		burst, err := l.run(ctx, b.relay.addr, fill)
		if err != nil {
			return err
		}
		var late tally
		published, err := b.publishedDuring(func() (err error) { late, err = l.run(ctx, b.relay.addr, watch); return })
		peak, peakErr := b.relay.peakMiB()
		figures = []figure{
			{"heads in 22 s", float64(len(burst.acknowledged) * headsPerHandIn)},
			{"then heads/s", late.rate() * headsPerHandIn},
			{"then public/s", published},
			{"retry p99 ms", quantile(late.retried, 0.99)},
			{"peak MiB", peak},
		}
		return errors.Join(err, peakErr)
	})
	return figures, err
}
