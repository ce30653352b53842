package clock

import (
	"context"
	"time"
)

// Signal wakes a goroutine, now or when it next waits. Those that are raised
// while it is busy count as one.
type Signal chan struct{}

// NewSignal returns a Signal that is not raised.
func NewSignal() Signal { return make(Signal, 1) }

// Raise never blocks.
func (s Signal) Raise() {
	select {
	case s <- struct{}{}:
	default:
	}
}

// Wait waits for the signal or for d, and reports whether ctx is still alive.
func (s Signal) Wait(ctx context.Context, d time.Duration) bool { return SleepOrWake(ctx, d, s) }
