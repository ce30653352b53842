// Package clock is the source of the times that a node stores or sends.
//
// It reads the wall clock once, at start, and counts on from there, so that a
// stepped clock cannot squeeze two hours of a log's heads into one.
package clock

import (
	"context"
	"sync/atomic"
	"time"
)

var (
	start       = time.Now()
	wallAtStart = start.Round(0)
	skew        atomic.Int64
)

// Now is the wall time at start plus the time that has passed since.
func Now() time.Time {
	return wallAtStart.Add(time.Since(start) + time.Duration(skew.Load()))
}

// SetSkew makes Now wrong by d, as on a machine whose clock was set wrongly.
func SetSkew(d time.Duration) { skew.Store(int64(d)) }

// Sleep waits for d and reports whether ctx is still alive.
func Sleep(ctx context.Context, d time.Duration) bool { return SleepOrWake(ctx, d, nil) }

// SleepOrWake is Sleep, but ends early if wake is ready.
func SleepOrWake(ctx context.Context, d time.Duration, wake <-chan struct{}) bool {
	timer := time.NewTimer(d)
	defer timer.Stop()
	select {
	case <-timer.C:
	case <-wake:
	case <-ctx.Done():
	}
	return ctx.Err() == nil
}
