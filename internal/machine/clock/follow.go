package clock

import (
	"context"
	"time"
)

const (
	lookPause = time.Minute
	// A step is a difference of more than tolerance that stays the same for steadyLooks.
	tolerance   = 5 * time.Second
	steadyLooks = 5
)

// Follow moves Now to the wall clock whenever that has been set, or the machine has slept, and
// tells of each step. It returns when ctx ends.
func Follow(ctx context.Context, wall func() time.Time, stepped func(time.Duration)) {
	var before time.Duration
	for steady := 0; Sleep(ctx, lookPause); {
		off := wall().Round(0).Sub(Now()) + time.Duration(skew.Load())
		if steady++; off.Abs() <= tolerance || (off-before).Abs() > tolerance {
			steady = 0
		}
		if before = off; steady == steadyLooks {
			correction.Add(int64(off))
			stepped(off)
		}
	}
}
