package main

import (
	"context"
	"fmt"
	"math"
	"time"
)

const (
	// A rate is sustained if, after the calm's length at that rate, old forks still get out promptly
	// and nearly all hand-ins are acknowledged. A backlog that grows by a tenth fails that.
	stepTime, promptly = 12 * time.Second, 3 * time.Second
	// On top of that, a fork waits for its crowd while up to crowdsWorth clients come to the network.
	crowdsWorth = 200
	// Below leastRate, that wait hides any backlog.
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
		limit := promptly + time.Duration(crowdsWorth/rate*float64(time.Second))
		r, err := o.play(ctx, story{before: 1, during: 1, after: 1, length: stepTime, patience: limit, oneRelay: oneRelay}, rate)
		if err != nil {
			return best, err
		}
		step := r.between(calm, calm+stepTime)
		waits := r.exposures(0, func(f *fork) bool { return !f.refuted && f.at >= calm })
		if o.verbose {
			fmt.Printf("at %.0f: %v, old forks out in %.1f s\n", rate, step, quantile(waits, 0.5))
		}
		if step.acknowledged >= 0.99*step.offered && quantile(waits, 0.5) <= limit.Seconds() {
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
