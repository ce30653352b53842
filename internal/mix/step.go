package mix

const (
	// deliveriesPerStep bounds the signature checks that all peers together cause.
	deliveriesPerStep = 256
	// offersPerStep bounds the heads of its own that a relay sends.
	offersPerStep = 256
	// sweepPerStep is how many waiting heads are asked whether they are done.
	sweepPerStep = 256
)

// Output is what a step leaves its driver to do.
type Output struct {
	Messages []Message
	// Referral is for an auditor.
	Referral Part
	// Forgers sent a forged head.
	Forgers []string
}

// Step moves time on by 1/StepsPerTick of a tick.
func (c *Core) Step() Output {
	released, deliveries, sample := c.advance()
	for _, e := range released {
		c.schedule.held.add(e, c.pace.holdUntil(c.rand, e.ownCrowd))
	}
	c.sweep(sample)

	out := outbox{view: c.view, rand: c.rand}
	referred, forgers := c.deliver(deliveries, &out)
	c.offerDue(&out)
	c.referOwn(&out)
	if c.announce && c.now.step >= c.nextAnnounce {
		c.announce, c.nextAnnounce = false, c.now.step+StepsPerTick
		out.announce()
	}
	if batch := out.batch(); len(batch.heads) > 0 {
		c.hooks.Publish(batch)
	}
	return Output{Messages: out.messages(), Referral: c.referOn(referred), Forgers: forgers}
}

// advance closes the crowds that are full, and collects the step's work. It is
// the only place where a head stops waiting.
func (c *Core) advance() (released []*entry, deliveries []delivery, sample []*entry) {
	c.mu.Lock()
	defer c.mu.Unlock()
	c.now.step++

	start := c.pooled.start()
	c.pace.step(c.now.step, start, c.view.MaxRound)
	c.lastCrowd = max(c.lastCrowd, start.step)
	if c.second.full() {
		if c.secondStart.order > start.order {
			start = c.secondStart
		}
		c.restartSecondCrowd()
	}
	own := c.own.full()
	if own {
		c.own, c.announce, c.lastCrowd = newCrowd(), true, c.now.step
	}
	return c.pool.release(own, start), c.inbox.take(deliveriesPerStep), c.pool.sample(sweepPerStep)
}

// restartSecondCrowd counts again if heads were added while it counted.
func (c *Core) restartSecondCrowd() {
	again := c.lastAdd.order > c.secondStart.order
	c.second, c.secondStart = newCrowd(), moment{}
	if again {
		c.secondStart = c.next()
	}
}

// sweep forgets waiting heads that got out by another road.
func (c *Core) sweep(sample []*entry) {
	var done []*entry
	for _, e := range sample {
		if c.hooks.Done(e.head) {
			done = append(done, e)
		}
	}
	if len(done) > 0 {
		c.mu.Lock()
		defer c.mu.Unlock()
		c.pool.forgetWaiting(done)
	}
}
