// Package timeline cuts a run's duration into intervals, and says what a node, a process of the rig
// or a machine did in each. All machines cut it alike, so their intervals can be added up.
package timeline

import (
	"context"
	"iter"
	"time"

	"keelstone.example/treepollen/internal/machine/clock"
)

const (
	// Each interval costs every node a few milliseconds, for its metrics.
	shortestInterval = 10 * time.Second
	mostIntervals    = 30
)

// A Schedule is the intervals of one run.
type Schedule struct {
	Zero   time.Time // the end of the warm-up
	Count  int
	Length time.Duration
}

// Cut returns the intervals of a duration that begins at zero.
func Cut(zero time.Time, duration time.Duration) Schedule {
	count := int(min(max(duration/shortestInterval, 1), mostIntervals))
	return Schedule{zero, count, duration / time.Duration(count)}
}

// At returns the interval of a moment, or the nearest.
func (s Schedule) At(t time.Time) int {
	return min(max(int(t.Sub(s.Zero)/max(s.Length, 1)), 0), s.Count-1)
}

// Before is what Ends yields as the first interval begins.
const Before = -1

// Ends yields Before, and then each interval as it ends. It passes over a moment that is an interval ago.
func (s Schedule) Ends(ctx context.Context) iter.Seq[int] {
	return func(yield func(int) bool) {
		for i := Before; i < s.Count; i++ {
			end := s.Zero.Add(time.Duration(i+1) * s.Length)
			if time.Since(end) > s.Length && i < s.Count-1 {
				continue
			}
			if !clock.Sleep(ctx, time.Until(end)) || !yield(i) {
				return
			}
		}
	}
}
