package main

import (
	"context"
	"fmt"
	"time"
)

const (
	// latencyLimit is the p99, in milliseconds, up to which a rate counts.
	latencyLimit = 50
	// A fresh server first gets warmWrites at a time for warmTime. By then a relay's mix is publishing.
	warmWrites, warmTime = 32, time.Second
)

// ladder is the writes that are in flight in each step of a search for the best rate.
var ladder = []int{64, 128, 192, 256, 384, 512, 768}

// A writer keeps so many writes in flight at one server. It ends early once that
// server has had burstHeads.
type writer func(inFlight int, duration time.Duration) (measurement, error)

// A side is etcd or a relay. Both go through the same search.
type side struct {
	name string
	// writesEach is how many writes one request has.
	writesEach int
	onFresh    func(trial func(writer) error) error
}

func (s side) rate(m measurement) float64 { return m.rate() * float64(s.writesEach) }

// warmed runs a trial on a fresh server.
func (s side) warmed(trial func(writer) error) error {
	return s.onFresh(func(write writer) error {
		if _, err := write(warmWrites, warmTime); err != nil {
			return err
		}
		return trial(write)
	})
}

// climb returns the best step whose p99 is under latencyLimit, with no write
// turned away. It climbs the whole ladder, since a disk may stall in any step.
// A step in which the writes run out is made again, on a fresh server.
func (s side) climb(stepTime time.Duration) (best measurement, inFlight int, err error) {
	best.elapsed, inFlight = time.Second, ladder[0]
	for steps := ladder; len(steps) > 0 && err == nil; {
		err = s.warmed(func(write writer) error {
			for first := true; len(steps) > 0; first, steps = false, steps[1:] {
				got, err := write(steps[0], stepTime)
				switch {
				case err != nil:
					return err
				case got.elapsed < stepTime && first:
					return fmt.Errorf("%d writes do not last for a step of %v: give a shorter -duration", burstHeads, stepTime)
				case got.elapsed < stepTime:
					return nil
				case quantile(got.acknowledged, 0.99) < latencyLimit && len(got.retried) == 0 && got.rate() > best.rate():
					best, inFlight = got, steps[0]
				}
			}
			return nil
		})
	}
	return best, inFlight, err
}

// A standing is how a side did in its best step, and in a whole burst with as
// many writes in flight. The best of several short steps flatters either side.
type standing struct {
	best, burst measurement
	inFlight    int
}

func (s side) measure(stepTime time.Duration) (st standing, err error) {
	if st.best, st.inFlight, err = s.climb(stepTime); err != nil {
		return st, err
	}
	return st, s.warmed(func(write writer) (err error) {
		st.burst, err = write(st.inFlight, time.Minute)
		return err
	})
}

// relaySide hands in new heads from so many visitors (0: millions).
func (b *bench) relaySide(ctx context.Context, perHandIn, visitors int, published *float64) side {
	return side{fmt.Sprintf("%d:", perHandIn), perHandIn, func(trial func(writer) error) error {
		return b.onFreshNetwork(ctx, func(b *bench) (err error) {
			l := b.unseenLoad(burstHeads, perHandIn)
			l.visitors, l.proxy = visitors, new(proxy)
			defer l.proxy.close()
			*published, err = b.publishedDuring(func() error {
				return trial(func(inFlight int, duration time.Duration) (measurement, error) {
					l.connections = inFlight / perHandIn
					return b.measureFor(ctx, b.relay, l, duration)
				})
			})
			return err
		})
	}}
}

// againstEtcd is a row that finds the best rate of new heads, one and four to a hand-in.
func againstEtcd(name, about string, visitors int) row {
	return row{name, about, func(ctx context.Context, b *bench) (figures []figure, err error) {
		add := func(s side, name string, value float64) {
			figures = append(figures, figure{s.name + " " + name, value})
		}
		measure := func(s side) (standing, error) {
			st, err := s.measure(b.duration)
			add(s, "best /s", s.rate(st.best))
			add(s, "p99 ms", quantile(st.best.acknowledged, 0.99))
			add(s, "in flight", float64(st.inFlight))
			add(s, "burst /s", s.rate(st.burst))
			add(s, "burst p99", quantile(st.burst.acknowledged, 0.99))
			return st, err
		}
		var etcd standing
		if b.etcd != "" {
			if etcd, err = measure(side{"etcd", 1, func(trial func(writer) error) error { return b.onFreshEtcd(ctx, trial) }}); err != nil {
				return nil, err
			}
			if etcd.best.rate() == 0 {
				return nil, fmt.Errorf("etcd had no step with a p99 under %d ms", latencyLimit)
			}
		}
		for _, perHandIn := range []int{1, headsPerHandIn} {
			var published float64
			relay := b.relaySide(ctx, perHandIn, visitors, &published)
			got, err := measure(relay)
			if err != nil {
				return nil, err
			}
			add(relay, "burst CPU µs", got.burst.cpuEach()/float64(perHandIn))
			add(relay, "public/s", published)
			if b.etcd != "" {
				add(relay, "ratio", relay.rate(got.best)/etcd.best.rate())
				add(relay, "burst ratio", relay.rate(got.burst)/etcd.burst.rate())
			}
		}
		return figures, nil
	}}
}
