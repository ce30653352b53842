package load

import (
	"context"
	"time"
)

const (
	// A driver that is passAt late passes passFor of its arrivals on. They begin after notice, so that the others are in time.
	passAt, notice, passFor = 250 * time.Millisecond, time.Second, 30 * time.Second
	// maxPasses ends the splitting when all drivers are late.
	maxPasses = 2
)

// A Span is a share of the scenario's arrivals for some time. They have no memory, so
// it makes no difference to the traffic who plays a span, or in how many parts.
type Span struct {
	Share    float64
	From, To time.Time
	Passes   int // how often it has changed drivers
}

// Take has Run play a span too. It fails if ctx ends first.
func (c *Clients) Take(ctx context.Context, span Span) error {
	select {
	case c.taken <- span:
		return nil
	case <-ctx.Done():
		return ctx.Err()
	}
}

// passOn returns the part of a span that other drivers are now to play, if any.
func (c *Clients) passOn(ctx context.Context, span Span) (passed Span) {
	from := time.Now().Add(notice)
	if c.config.Pass == nil || span.Passes >= maxPasses || !from.Before(span.To) {
		return passed
	}
	passed = Span{span.Share, from, from.Add(min(passFor, span.To.Sub(from))), span.Passes + 1}
	c.handIns.Go(func() { c.config.Pass(ctx, passed) })
	return passed
}
