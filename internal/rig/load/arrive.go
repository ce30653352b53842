package load

import (
	"context"
	"math/rand/v2"
	"slices"
	"sync/atomic"
	"time"

	"keelstone.example/treepollen/internal/machine/clock"
)

const (
	maxUnderWay = 100_000
	// A driver that was held up starts the hand-ins that it owes at catchUp times their rate, after a burst
	// that makes up for catchUp*burst. All at once, they would be a storm that the scenario does not have.
	catchUp, burst = 3, 50 * time.Millisecond
	// maxRunnable keeps a driver that is short of CPU from starting hand-ins while answers wait to be read.
	// Their clients would take that wait for a relay's silence, and their retries would keep the driver behind.
	maxRunnable = 256
)

// runnable counts the hand-ins of this process that wait for nothing but a core.
var runnable atomic.Int64

// arrive is a Poisson process for a span. A driver that is short of CPU
// falls behind it, which counts in each latency. A slow network does not hold it up.
func (c *Clients) arrive(ctx context.Context, random *rand.Rand, span Span) {
	const longestGap = 100 * time.Millisecond // then the rate is looked up again
	s := c.config.Plan.Scenario
	var start time.Time
	var passed Span
	clock.Sleep(ctx, time.Until(span.From))
	for due := span.From; ; {
		gap := random.ExpFloat64() / (span.Share * s.Load.RateAt(due.Sub(c.config.Zero)))
		step := time.Duration(min(gap, longestGap.Seconds()) * float64(time.Second))
		due = due.Add(step)
		if passed.Share == 0 && ctx.Err() == nil && time.Since(due) >= passAt {
			passed = c.passOn(ctx, span)
		}
		if passed.Share > 0 && due.After(passed.From) {
			due, passed = passed.To, Span{}
			clock.Sleep(ctx, time.Until(due))
			continue
		}
		if due.After(span.To) {
			return
		}
		if ctx.Err() == nil && time.Since(due) < giveUpAfter {
			start = startOf(due, start.Add(step/catchUp), time.Now())
			time.Sleep(time.Until(start))
			for runnable.Load() >= maxRunnable {
				time.Sleep(time.Millisecond)
			}
		}
		over := ctx.Err() != nil
		if over && time.Since(due) < burst { // What the driver still owes counts as shed.
			return
		}
		if gap >= longestGap.Seconds() {
			continue
		}
		switch h := c.draw(random, due); {
		case h.relay == nil: // no relay is in the directory for long enough
		case over || time.Since(due) >= giveUpAfter || c.underWay.Load() >= maxUnderWay:
			c.measure(h, shed)
		default:
			c.launch(ctx, h)
		}
	}
}

// startOf says when a hand-in may start, if the one before it allows that from paced on.
func startOf(due, paced, now time.Time) time.Time {
	return slices.MaxFunc([]time.Time{due, paced, now.Add(-burst)}, time.Time.Compare)
}

func (c *Clients) launch(ctx context.Context, h *handIn) {
	c.underWay.Add(1)
	runnable.Add(1)
	c.handIns.Go(func() {
		defer c.underWay.Add(-1)
		h.heads = c.drawHeads(h)
		runnable.Add(-1)
		if len(h.heads) > 0 {
			c.measure(h, c.deliver(ctx, h))
		}
	})
}
