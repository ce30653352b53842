package run

import (
	"context"
	"net"
	"slices"
	"strings"
	"sync"
	"time"

	"keelstone.example/treepollen/internal/machine/clock"
)

// longestRoundTrip times connections to each driver just before the warm-up, whose load would slow them.
func (m *machine) longestRoundTrip(ctx context.Context) time.Duration {
	clock.Sleep(ctx, time.Until(m.Start.Add(-time.Second)))
	times := make([]time.Duration, len(m.Plan.Drivers))
	var all sync.WaitGroup
	for i, driver := range m.Plan.Drivers {
		all.Go(func() { times[i] = roundTrip(ctx, strings.TrimPrefix(m.Plan.DriverURL(driver), "http://")) })
	}
	all.Wait()
	return slices.Max(times)
}

// roundTrip is the best of a few tries, or zero if all fail.
func roundTrip(ctx context.Context, address string) (best time.Duration) {
	const tries = 5
	dialer := net.Dialer{Timeout: time.Second}
	for range tries {
		began := time.Now()
		conn, err := dialer.DialContext(ctx, "tcp", address)
		if err != nil {
			continue
		}
		if took := time.Since(began); best == 0 || took < best {
			best = took
		}
		_ = conn.Close() // Nothing was sent.
	}
	return best
}
