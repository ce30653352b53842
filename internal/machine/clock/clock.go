// Package clock is the source of the times that a node stores or sends.
//
// It counts on from the wall time at start, and never steps while a node runs: that would squeeze two hours
// of a log's heads into one, or end every wait at once. When the wall clock has
// stepped, it runs a little fast or slow until the two agree.
package clock

import (
	"context"
	"sync/atomic"
	"time"
)

// MaxLag takes Now over an hour to make up.
const MaxLag = 5 * time.Minute

var (
	start       = time.Now()
	wallAtStart = start.Round(0)
	skew        atomic.Int64
	slewing     atomic.Pointer[slew]
)

// Now is the wall time, or on its way there.
func Now() time.Time {
	now := time.Now()
	elapsed := now.Sub(start)
	steady := wallAtStart.Add(elapsed)
	was := slewing.Load()
	s := was.towards(now.Sub(steady), elapsed)
	if s != was {
		slewing.CompareAndSwap(was, s) // Whoever was faster has seen the same step.
	}
	return steady.Add(s.at(elapsed) + time.Duration(skew.Load()))
}

// Lag is how far Now has yet to go after a step of the wall clock. It is negative if Now is ahead.
func Lag() time.Duration { return Machine().Sub(Now()) }

// Machine is the wall time as the machine has it.
func Machine() time.Time { return time.Now().Add(time.Duration(skew.Load())) }

// Step makes up the lag at once. No node may be running.
func Step() {
	now := time.Now()
	correction := now.Sub(wallAtStart.Add(now.Sub(start)))
	slewing.Store(&slew{from: correction, to: correction})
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
