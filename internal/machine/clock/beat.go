package clock

import (
	"context"
	"time"
)

// UntilBeat is the time to the next multiple of period on the clock. Waking costs an idle node more
// than most chores do, so chores that wait for this share one wake-up. Nodes share their beats too.
func UntilBeat(period time.Duration) time.Duration { return UntilPhase(period, 0) }

// UntilPhase is UntilBeat for the moments that come phase after each beat.
func UntilPhase(period, phase time.Duration) time.Duration {
	now := Now().Add(-phase)
	return period - now.Sub(now.Truncate(period))
}

// AwaitBeat sleeps until the next beat, and reports whether ctx is still alive.
func AwaitBeat(ctx context.Context, period time.Duration) bool { return Sleep(ctx, UntilBeat(period)) }
