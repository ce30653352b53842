package timeline

import (
	"maps"
	"time"

	"keelstone.example/treepollen/internal/machine/timing"
)

// A Histogram has the times of one phase.
type Histogram struct {
	Seconds float64 `json:"seconds"` // all times together
	// Counts is by the place in timing.Buckets. One more place has what is longer than all of them.
	Counts map[int]int64 `json:"counts"`
}

func (h Histogram) plus(times int64, more Histogram) Histogram {
	sum := Histogram{h.Seconds + float64(times)*more.Seconds, map[int]int64{}}
	maps.Copy(sum.Counts, h.Counts)
	for bucket, count := range more.Counts {
		sum.Counts[bucket] += times * count
	}
	maps.DeleteFunc(sum.Counts, func(_ int, count int64) bool { return count == 0 })
	return sum
}

// Count is how often the phase happened.
func (h Histogram) Count() (count int64) {
	for _, n := range h.Counts {
		count += n
	}
	return count
}

// Mean is exact.
func (h Histogram) Mean() time.Duration { return duration(h.Seconds / float64(max(h.Count(), 1))) }

// Quantile takes the times within a bucket to be spread evenly.
func (h Histogram) Quantile(q float64) time.Duration {
	left, lower := q*float64(h.Count()), 0.0
	for bucket, upper := range timing.Buckets {
		count := float64(h.Counts[bucket])
		if left <= count {
			return duration(lower + (upper-lower)*left/max(count, 1))
		}
		left, lower = left-count, upper
	}
	return duration(lower)
}

func duration(seconds float64) time.Duration { return time.Duration(seconds * float64(time.Second)) }
