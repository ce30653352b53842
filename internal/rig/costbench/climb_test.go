package main

import (
	"slices"
	"testing"
	"time"
)

// A fast server uses up its writes before the top of the ladder, which must not end the search.
func TestClimbGoesOnWithAFreshServer(t *testing.T) {
	servers := 0
	fast := side{writesEach: 1, onFresh: func(trial func(writer) error) error {
		servers++
		left := burstHeads
		return trial(func(inFlight int, duration time.Duration) (m measurement, _ error) {
			wanted, latency := 100*inFlight, time.Duration(inFlight)*time.Millisecond/10
			writes := min(wanted, left)
			left -= writes
			m.elapsed, m.acknowledged = duration*time.Duration(writes)/time.Duration(wanted), slices.Repeat([]time.Duration{latency}, writes)
			return m, nil
		})
	}}
	best, inFlight, err := fast.climb(time.Second)
	if err != nil || inFlight != 384 || best.rate() != 38_400 || servers != 3 {
		t.Errorf("got %v a second with %d in flight, on %d servers, err = %v", best.rate(), inFlight, servers, err)
	}
}
