package main

import (
	"context"
	"errors"
	"fmt"
	"math"
	"time"

	"golang.org/x/sync/errgroup"

	"keelstone.example/treepollen/internal/rig/procstat"
)

const (
	overloadFactor      = 3
	overloadConnections = 3000
	// A rate is counted from stride to burst. Soon after, new heads fill the
	// relay's pool, and it takes no more than the mix publishes.
	stride, burst = time.Second, 3 * time.Second
	// bestMargin is how far an overload may beat the best rate before it sets a new one.
	bestMargin = 1.03
	// sideRate is the settled hand-ins a second that go straight to the relay meanwhile.
	sideRate = 500
)

// saturating are the numbers of connections among which a relay's best rate is
// sought, however long its answers then take.
var saturating = []int{128, 512, 1400}

// An overload offers a relay three times its best rate.
type overload struct {
	newHeads int // in a hand-in; with 0, it has four settled ones
	nginx    bool
	cold     bool // see flood.inTurn
}

func (o overload) row(name string) row {
	about := fmt.Sprintf("new heads, %d a hand-in,", o.newHeads)
	if o.newHeads == 0 {
		about = "settled heads"
	}
	about += fmt.Sprintf(" at %d times the best rate on %d connections", overloadFactor, overloadConnections)
	if o.nginx {
		about += " to nginx"
	} else if o.cold {
		about += ", used in turn"
	}
	return row{name, about, o.measure}
}

// bestRate is the highest rate of clients that each wait for their last answer.
func (o overload) bestRate(ctx context.Context, b *bench) (best float64, err error) {
	for _, connections := range saturating {
		got, err := o.trial(ctx, b, connections, 0, burst)
		if err != nil {
			return 0, err
		}
		best = max(best, between(got.answers, stride, burst).rate())
	}
	return best, nil
}

func (o overload) measure(ctx context.Context, b *bench) ([]figure, error) {
	best, err := overload{newHeads: o.newHeads}.bestRate(ctx, b)
	if err != nil {
		return nil, err
	}
	length := max(10*b.duration, 2*burst)
	got, err := o.trial(ctx, b, overloadConnections, overloadFactor*best, length)
	for err == nil && between(got.answers, stride, burst).rate() > bestMargin*best { // so that was not the best
		best = between(got.answers, stride, burst).rate()
		got, err = o.trial(ctx, b, overloadConnections, overloadFactor*best, length)
	}
	if err != nil {
		return nil, err
	}
	early, late, all := between(got.answers, stride, burst), between(got.answers, length/2, length), between(got.answers, 0, math.MaxInt64)
	figures := []figure{
		{"best /s", best},
		{"answered / best", float64(len(early.acknowledged)+len(early.retried)) / early.elapsed.Seconds() / best},
		{"through /s", early.rate()},
		{"ratio", early.rate() / best},
		{"core in use", got.core},
		{"through p99 ms", quantile(early.acknowledged, 0.99)},
		{"retry p50 ms", quantile(early.retried, 0.5)},
		{"retry p99 ms", quantile(early.retried, 0.99)},
		{"late through /s", late.rate()},
		{"all retry p50 ms", quantile(all.retried, 0.5)},
		{"all retry p99 ms", quantile(all.retried, 0.99)},
		{"all ack p99 ms", quantile(all.acknowledged, 0.99)},
		{"never answered", max(0, math.Floor(overloadFactor*best*length.Seconds())-float64(len(got.answers)))},
		{"settled p99 ms", quantile(got.side.acknowledged, 0.99)},
		{"settled retries", float64(len(got.side.retried))},
		{"halfway MiB", got.halfwayMiB},
		{"peak MiB", got.peakMiB},
	}
	if o.nginx { // to tell what the proxy costs from what the overload does
		best, err = o.bestRate(ctx, b)
		figures = append(figures, figure{"best by nginx /s", best}, figure{"ratio to that", early.rate() / best})
	}
	return figures, err
}

// An overloadResult is what one flood did.
type overloadResult struct {
	answers             []answer
	side                tally
	core                float64 // the relay's use of it, from stride to burst
	halfwayMiB, peakMiB float64
}

// trial floods a fresh network.
func (o overload) trial(ctx context.Context, b *bench, connections int, rate float64, length time.Duration) (got overloadResult, err error) {
	err = b.onFreshNetwork(ctx, func(b *bench) error {
		side := plainLoad(b)
		side.rate = sideRate
		if _, err := side.run(ctx, b.relay.addr, 2*time.Second); err != nil { // until they are settled
			return err
		}
		f, err := o.flood(ctx, b, rate, length)
		if err != nil {
			return err
		}
		f.connections = connections
		clients, err := f.open()
		if err != nil {
			return err
		}
		defer closeAll(clients)
		var group errgroup.Group
		start := time.Now()
		group.Go(func() (err error) { got.answers, err = f.run(ctx, clients, start); return })
		group.Go(func() (err error) { got.side, err = side.run(ctx, b.relay.addr, length); return })
		group.Go(func() error { return got.watch(b, start, length) })
		err = group.Wait()
		var peakErr error
		got.peakMiB, peakErr = b.relay.peakMiB()
		return errors.Join(err, peakErr)
	})
	return got, err
}

func (o overload) flood(ctx context.Context, b *bench, rate float64, length time.Duration) (f flood, err error) {
	f = flood{load: plainLoad(b), addr: b.relay.addr, length: length, ownAddresses: o.nginx, inTurn: o.nginx || o.cold}
	if o.newHeads > 0 {
		f.load = b.unseenLoad(max(2*burstHeads, int(rate*length.Seconds()+1)*o.newHeads), o.newHeads)
	} else if err := b.settle(ctx); err != nil {
		return f, err
	}
	if f.rate = rate; o.nginx {
		f.check = orBusy(f.check)
		f.addr, err = b.startNginx(ctx)
	}
	return f, err
}

// watch reads the relay's CPU time and memory while a flood runs.
func (r *overloadResult) watch(b *bench, start time.Time, length time.Duration) error {
	var errs [4]error
	time.Sleep(stride - time.Since(start))
	before, err := procstat.Read(b.relay.process.Pid())
	if errs[0] = err; b.profiles != "" {
		brief := *b
		brief.duration = burst - stride
		errs[1] = brief.saveProfile(b.relay)
		b.profilesSaved++
	}
	time.Sleep(burst - time.Since(start))
	after, err := procstat.Read(b.relay.process.Pid())
	r.core, errs[2] = (after.CPU-before.CPU).Seconds()/(time.Since(start)-stride).Seconds(), err
	time.Sleep(length/2 - time.Since(start))
	r.halfwayMiB, errs[3] = b.relay.peakMiB()
	return errors.Join(errs[:]...)
}
