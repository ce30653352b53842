package main

import (
	"context"
	"errors"
	"fmt"
	"syscall"
	"time"
)

const (
	// tooFewForCrowd is a number of visitors that never lets the mix release a head.
	tooFewForCrowd = 49
	// In a network of spareRelays, all others are a relay's custodians, and it needs 4 of the 6.
	spareRelays = 7
	// burstHeads is as many as a relay keeps waiting for the mix.
	burstHeads = 100_000
)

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
		// Else the kernel writes the compiler's output when it likes, and stalls every sync meanwhile.
		syscall.Sync()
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
