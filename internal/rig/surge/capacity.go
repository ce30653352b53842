package main

import (
	"context"
	"fmt"
	"math"
	"time"
)

const (
	// A rate is sustained if nearly all hand-ins are acknowledged, and in the step's second half the relays'
	// backlogs are at some time under shortBacklog of work. A road that takes a tenth too little fails that.
	stepTime, shortBacklog = 18 * time.Second, 2500 * time.Millisecond
	// Below leastRate, a step has too few crowds.
	leastRate = 20
)

// A capacity is what a network sustains each second.
type capacity struct{ handIns, receipts float64 }

func (c *capacity) String() string { return fmt.Sprintf("%.0f,%.0f", c.handIns, c.receipts) }

func (c *capacity) Set(text string) error {
	if _, err := fmt.Sscanf(text, "%f,%f", &c.handIns, &c.receipts); err != nil || c.handIns < leastRate || c.receipts <= 0 {
		return fmt.Errorf("want two rates, the first of %d or more", leastRate)
	}
	return nil
}

func (o options) measureCapacity(ctx context.Context, oneRelay bool) (best capacity, err error) {
	o.liar = nil // Liars must not lower what the cases are held to.
	tooMuch := math.Inf(1)
	for rate, halvings := o.guess, 0; halvings <= o.halvings; {
		if rate < leastRate {
			return best, fmt.Errorf("the network does not sustain %.0f hand-ins a second", tooMuch)
		}
		r, err := o.play(ctx, story{before: 1, during: 1, after: 1, length: stepTime, tail: metricsEvery, oneRelay: oneRelay}, rate)
		if err != nil {
			return best, err
		}
		step := r.between(calm, calm+stepTime)
		backlog := math.Inf(1)
		for at := calm + stepTime/2; at < calm+stepTime; at += metricsEvery {
			backlog = min(backlog, r.between(at, at+metricsEvery).backlog/step.receipts)
		}
		if o.verbose {
			fmt.Printf("at %.0f: %v, a backlog of %.1f s\n", rate, step, backlog)
		}
		if step.acknowledged >= 0.99*step.offered && backlog <= shortBacklog.Seconds() {
			best = capacity{rate, step.receipts}
		} else {
			tooMuch = rate
		}
		switch {
		case best.handIns == 0:
			rate /= 2
		case math.IsInf(tooMuch, 1):
			rate *= 2
		default:
			rate, halvings = math.Sqrt(best.handIns*tooMuch), halvings+1
		}
	}
	fmt.Printf("capacity: %v; %.0f hand-ins a second are too many\n", &best, tooMuch)
	return best, nil
}
