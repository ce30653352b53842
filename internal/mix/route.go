package mix

import (
	"math"
	"slices"

	"keelstone.example/treepollen/head"
)

const (
	// publishAtOffer is the offer from which a relay also publishes the head
	// itself, and so shows everyone where it came in.
	publishAtOffer = 4
	// settleSteps is how long a public head gets to become settled.
	settleSteps = 10 * StepsPerTick
	// maxBackoffSteps is the longest gap between two offers of a head.
	maxBackoffSteps = 240 * StepsPerTick
	// checksPerStep bounds the due heads that one step looks at.
	checksPerStep = 4096
)

// deliver takes other relays' heads one hop further. It keeps none: the relay
// that took a head from its client sees to it that it arrives.
func (c *Core) deliver(deliveries []delivery, out *outbox) (referred []referral, forgers []string) {
	for _, d := range deliveries {
		if slices.Contains(forgers, d.sender) {
			continue
		}
		h, err := c.verified.open(d.raw, c.view.Open)
		switch {
		case err != nil:
			if head.IsForged(err) {
				forgers = append(forgers, d.sender)
			}
		case c.hooks.Done(h):
		case d.stuck:
			referred = append(referred, referral{d.sender, h})
		case !c.hooks.Accept(d.sender, h):
		case !d.dealt:
			out.publish(h)
		case !c.hooks.Public(h):
			out.pass(h)
		}
	}
	return referred, forgers
}

// offerDue offers the relay's own mixed heads whose time has come. Those offered
// before are looked at first, so that one that has arrived does not keep its
// place in the pool while it queues behind a backlog.
func (c *Core) offerDue(out *outbox) {
	c.schedule.held.takeDue(c.pace.clock, math.MaxInt, c.schedule.makeReady)
	c.schedule.offered.takeDue(float64(c.now.step), checksPerStep, func(e *entry) {
		if !c.arrived(e) {
			c.schedule.makeReady(e)
		}
	})
	for checked, offered := 0, 0; checked < checksPerStep && offered < offersPerStep; checked++ {
		e, ok := c.schedule.ready.Pop()
		if !ok {
			return
		}
		if !c.arrived(e) {
			offer(e, out)
			c.considerReferral(e)
			offered++
			doublings := min(max(e.offers-publishAtOffer+1, 0), 8)
			c.schedule.offered.add(e, float64(c.now.step+min(c.pace.patience()<<doublings, maxBackoffSteps)))
		}
	}
}

// arrived forgets e if it is done, and gives it time to settle if it has just
// become public. It reports whether it did either.
func (c *Core) arrived(e *entry) bool {
	if c.hooks.Done(e.head) {
		c.mu.Lock()
		defer c.mu.Unlock()
		c.pool.forget(e)
		return true
	}
	if e.seenPublic || !c.hooks.Public(e.head) {
		return false
	}
	e.seenPublic = true
	c.schedule.offered.add(e, float64(c.now.step+settleSteps))
	return true
}

// offer sends e, more widely each time.
func offer(e *entry, out *outbox) {
	switch e.offers++; {
	case e.offers == 1 && e.ownCrowd:
		out.deal(e.head)
	case e.offers == 1:
		out.pass(e.head)
	case e.offers < publishAtOffer:
		// A second loss in a row would miss the exposure goal.
		out.passToAll(e.head)
	default:
		out.passToAll(e.head)
		out.publish(e.head)
	}
}
