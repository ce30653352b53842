package run

import (
	"context"
	"net"
	"strings"
	"time"

	"keelstone.example/treepollen/internal/machine/clock"
)

// longestRoundTrip times a few connections to each driver as the warm-up begins, and takes the best of each.
func (m *machine) longestRoundTrip(ctx context.Context) (longest time.Duration) {
	const tries = 3
	clock.Sleep(ctx, time.Until(m.Start))
	dialer := net.Dialer{Timeout: time.Second}
	for _, driver := range m.Plan.Drivers {
		var best time.Duration
		for range tries {
			began := time.Now()
			conn, err := dialer.DialContext(ctx, "tcp", strings.TrimPrefix(m.Plan.DriverURL(driver), "http://"))
			if err != nil {
				continue
			}
			if took := time.Since(began); best == 0 || took < best {
				best = took
			}
			_ = conn.Close() // Nothing was sent.
		}
		longest = max(longest, best)
	}
	return longest
}
