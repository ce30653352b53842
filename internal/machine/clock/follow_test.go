package clock

import (
	"sync/atomic"
	"testing"
	"time"

	"keelstone.example/treepollen/internal/machine/bubble"
)

func TestAStepIsFollowedOnlyIfItLasts(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		t.Cleanup(func() { correction.Store(0) })
		var set atomic.Int64
		wall := func() time.Time { return time.Now().Add(time.Duration(set.Load())) }
		go Follow(t.Context(), wall, func(time.Duration) {})
		time.Sleep(10*time.Minute + time.Second) // The simulated clock is a step too.
		for _, c := range []struct{ set, lasts, want time.Duration }{
			{time.Hour, 4 * time.Minute, 0},
			{-time.Hour, 4 * time.Minute, 0},
			{0, time.Hour, 0},
			{24 * time.Hour, 6 * time.Minute, 24 * time.Hour},
			{-time.Minute, 6 * time.Minute, -time.Minute},
		} {
			set.Store(int64(c.set))
			if time.Sleep(c.lasts); time.Until(Now()) != c.want {
				t.Errorf("after a step to %v for %v, the node is off by %v", c.set, c.lasts, time.Until(Now()))
			}
		}
	})
}
