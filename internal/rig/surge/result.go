package main

import (
	"fmt"
	"math"
	"slices"
	"sync"
	"time"

	"keelstone.example/treepollen/internal/rig/fleet"
	"keelstone.example/treepollen/internal/rig/plan"
	"keelstone.example/treepollen/internal/shared/directory"
)

// A result is what was seen of one trial. Its times count from the first client.
type result struct {
	plan     *plan.Plan
	usage    []fleet.Usage
	troubles []string

	mu      sync.Mutex
	seconds map[time.Duration]*counts
	forks   []*fork
	ready   time.Duration // when all nodes were, after the hard time
	ended   time.Duration
}

// counts are for one second, or the means of several. A hand-in counts when it was due.
type counts struct {
	offered, acknowledged, timely, toldAtOnce float64
	receipts, offers, firstOffers             float64
	sentLate                                  float64 // by the clients' own fault
	shed, dropped                             float64 // heads, and batches of them
	backlog                                   float64 // heads
}

func (c counts) String() string {
	return fmt.Sprintf("offered %.0f (%.0f sent late), acknowledged %.0f, within 2 s %.0f, retry within 1 s %.0f, heads shed %.0f, batches dropped %.0f, receipts %.0f, offers %.0f, first %.0f, backlog %.0f",
		c.offered, c.sentLate, c.acknowledged, c.timely, c.toldAtOnce, c.shed, c.dropped, c.receipts, c.offers, c.firstOffers, c.backlog)
}

func (c *counts) add(more counts, weight float64) {
	c.offered += weight * more.offered
	c.acknowledged += weight * more.acknowledged
	c.sentLate += weight * more.sentLate
	c.shed += weight * more.shed
	c.dropped += weight * more.dropped
	c.timely += weight * more.timely
	c.toldAtOnce += weight * more.toldAtOnce
	c.receipts += weight * more.receipts
	c.backlog += weight * more.backlog
	c.offers += weight * more.offers
	c.firstOffers += weight * more.firstOffers
}

func (r *result) count(at time.Duration, more counts) {
	r.mu.Lock()
	defer r.mu.Unlock()
	if at = at.Truncate(time.Second); r.seconds[at] == nil {
		r.seconds[at] = new(counts)
	}
	r.seconds[at].add(more, 1)
}

// between leaves out seconds past the trial's end.
func (r *result) between(from, to time.Duration) (mean counts) {
	r.mu.Lock()
	defer r.mu.Unlock()
	var sum counts
	var seconds float64
	for at, c := range r.seconds {
		if from <= at && at < to {
			sum.add(*c, 1)
			seconds++
		}
	}
	mean.add(sum, 1/max(seconds, 1))
	return mean
}

// exposures gives the seconds until each of some forks was at every auditor, counted from its
// hand-in or from since, whichever is later. One that never was takes for ever.
func (r *result) exposures(since time.Duration, among func(*fork) bool) (waits []float64) {
	r.mu.Lock()
	defer r.mu.Unlock()
	for _, f := range r.forks {
		if among(f) {
			waits = append(waits, r.exposureOf(f, since))
		}
	}
	return waits
}

// exposureOf counts the waits before and after an auditor was down each by itself.
func (r *result) exposureOf(f *fork, since time.Duration) (seconds float64) {
	for i, held := range f.held {
		from := max(since, f.at)
		if held == 0 {
			return math.Inf(1)
		} else if down, ok := r.downAt(r.plan.Auditors()[i]); ok && held > down {
			seconds, from = max(seconds, (down-from).Seconds()), max(from, r.ready)
		}
		seconds = max(seconds, (held - from).Seconds())
	}
	return seconds
}

// isStruck reports whether a node was down at a time, or soon after.
func (r *result) isStruck(n *plan.Node, at time.Duration) bool {
	down, ok := r.downAt(n)
	return ok && down-soon < at && at < r.ready
}

func (r *result) downAt(n *plan.Node) (time.Duration, bool) {
	for _, f := range r.plan.Faults {
		if !f.OfLinks() && slices.Contains(f.Nodes, n) {
			return f.At, true
		}
	}
	return 0, false
}

func (r *result) peakMiB(role directory.Role) (peak int64) {
	for _, u := range r.usage {
		if u.Role == string(role) && !u.Malicious {
			peak = max(peak, u.Memory>>20)
		}
	}
	return peak
}

// lateGrowth compares the most memory that each node had by the end with that by two thirds of the way.
func (r *result) lateGrowth() float64 {
	var early, late int64
	for _, u := range r.usage {
		var most int64
		for i, point := range u.Timeline {
			if most = max(most, point.Memory); i == fleet.Points*2/3 {
				early += most
			}
		}
		late += most
	}
	return float64(late) / float64(early)
}

// worst of no values is NaN, which meets no goal.
func worst(values []float64) float64 {
	if len(values) == 0 {
		return math.NaN()
	}
	return slices.Max(values)
}

func countFinite(values []float64) int {
	return len(slices.DeleteFunc(slices.Clone(values), func(v float64) bool { return math.IsInf(v, 1) }))
}
