package main

import (
	"context"
	"errors"
	"fmt"
	"time"

	"golang.org/x/sync/errgroup"
)

// overloadRow offers three times the rate that a saturated relay reaches. Both
// loads get a fresh network, and a second to reach their stride.
func overloadRow(name string, perHandIn, connections int) row {
	about := fmt.Sprintf("new heads, %d a hand-in, at 3 times the best rate on %d connections, beside 500 settled hand-ins a second",
		perHandIn, connections)
	return row{name, about, func(ctx context.Context, b *bench) (figures []figure, err error) {
		var best measurement
		err = b.onFreshNetwork(ctx, func(b *bench) (err error) {
			l := b.unseenLoad(burstHeads, perHandIn)
			l.connections = 256 / perHandIn
			best, _, err = b.besideSettled(ctx, l)
			return err
		})
		if err != nil {
			return nil, err
		}
		err = b.onFreshNetwork(ctx, func(b *bench) error {
			flood := b.unseenLoad(int(3*best.rate()*(b.duration.Seconds()+2))*perHandIn, perHandIn)
			flood.rate, flood.connections = 3*best.rate(), connections
			over, settled, err := b.besideSettled(ctx, flood)
			peak, peakErr := b.relay.peakMiB()
			figures = []figure{
				{"best /s", best.rate()},
				{"best p99 ms", quantile(best.acknowledged, 0.99)},
				{"answered /s", float64(len(over.acknowledged)+len(over.retried)) / over.elapsed.Seconds()},
				{"left to proxy /s", float64(over.turnedAway) / over.elapsed.Seconds()},
				{"through /s", over.rate()},
				{"ratio", over.rate() / best.rate()},
				{"core in use", over.cpu.Seconds() / over.elapsed.Seconds()},
				{"through p99 ms", quantile(over.acknowledged, 0.99)},
				{"retry p50 ms", quantile(over.retried, 0.5)},
				{"retry p99 ms", quantile(over.retried, 0.99)},
				{"settled p99 ms", quantile(settled.acknowledged, 0.99)},
				{"settled retries", float64(len(settled.retried))},
				{"peak MiB", peak},
			}
			return errors.Join(err, peakErr)
		})
		return figures, err
	}}
}

// besideSettled measures a load while 500 hand-ins of settled heads arrive each second.
func (b *bench) besideSettled(ctx context.Context, l load) (got measurement, beside tally, err error) {
	settled := plainLoad(b)
	settled.rate = 500
	if _, err := settled.run(ctx, b.relay.addr, 2*time.Second); err != nil { // until they are
		return got, beside, err
	}
	l.proxy = new(proxy)
	defer l.proxy.close()
	if _, err := l.run(ctx, b.relay.addr, time.Second); err != nil {
		return got, beside, err
	}
	var group errgroup.Group
	group.Go(func() (err error) { got, err = b.measure(ctx, b.relay, l); return })
	group.Go(func() (err error) { beside, err = settled.run(ctx, b.relay.addr, b.duration); return })
	err = group.Wait()
	return got, beside, err
}
