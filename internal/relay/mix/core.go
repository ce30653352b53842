package mix

import (
	"net/netip"
	"sync"
	"time"

	"keelstone.example/treepollen/head"
	"keelstone.example/treepollen/internal/shared/receipt"
	"keelstone.example/treepollen/internal/shared/round"
)

const (
	// firstNews is how long a relay that has just started waits to hear whether there are rounds.
	firstNews = 3 * time.Second
	// sweepPerStep is how many waiting heads a step asks whether they are done.
	sweepPerStep = 128
	// quietSteps without a crowd leave too little of the ten minutes for the rest of the road.
	quietSteps = 480 * round.StepsPerTick
)

// Core is one relay's own heads, from hand-in to receipt. Step belongs to one goroutine; the
// other methods may be called from any.
type Core struct {
	done func(head.Head) bool

	mu    sync.Mutex
	pool  pool
	crowd crowd
	began time.Time
	// uncrowded is how long earlier runs had gone without a crowd.
	uncrowded time.Duration
	// cutoff is the moment until which heads have had a crowd.
	cutoff time.Time
	// round and roundCutoff are the latest news. Both are zero until there is some.
	round       uint64
	roundCutoff time.Time
	// gathererBegan is when the gatherer's clock read zero, or a little later.
	gathererBegan time.Time
	// filled is when the crowd last became full, and rules are those of the latest step.
	filled time.Time
	rules  round.Rules
	// alone is the latest crowd that this relay released by itself.
	alone struct{ began, left time.Time }

	line     backlog
	flights  []*Flight
	window   window
	brakes   brakes
	patience patience
}

// NewCore returns an empty mix. done says whether a head can be forgotten without a receipt;
// only Step calls it, with no lock held.
func NewCore(done func(head.Head) bool, now time.Time) *Core {
	return &Core{done: done, pool: newPool(), crowd: newCrowd(), began: now, window: newWindow(ownWindow), brakes: brakes{}}
}

// HandIn counts a client, and keeps the entries that fit. The client counts even if none does,
// since only a crowd can empty the pool. filled says that the report has changed.
func (c *Core) HandIn(addr netip.Addr, entries []Entry, now time.Time) (taken []bool, filled bool) {
	c.mu.Lock()
	defer c.mu.Unlock()
	var who client
	if addr.IsValid() {
		full, spread := c.crowd.full(), c.crowd.spread()
		who = c.crowd.add(addr, now)
		if !full {
			c.filled = now
		}
		filled = full != c.crowd.full() || spread != c.crowd.spread()
	}
	taken = make([]bool, len(entries))
	for i, e := range entries {
		taken[i] = c.pool.add(&entry{Entry: e, client: who, index: i, came: c.after(now)})
	}
	return taken, filled
}

// Add keeps entries that came without a client, if their heads are not in the pool and fit.
func (c *Core) Add(entries []Entry, now time.Time) {
	c.mu.Lock()
	defer c.mu.Unlock()
	for i, e := range entries {
		if c.pool.copies[receipt.SubjectOf(e.Head)] == 0 {
			c.pool.add(&entry{Entry: e, client: client(i % adoptedPlaces), index: i / adoptedPlaces, came: c.after(now)})
		}
	}
}

// after keeps a head that comes after a crowd has left from being dated with that crowd, as it
// could be by a coarse clock or a caller that read it before taking the lock.
func (c *Core) after(now time.Time) time.Time {
	if now.After(c.cutoff) {
		return now
	}
	return c.cutoff.Add(1)
}

// Report says what crowd this relay has had since the latest round.
func (c *Core) Report(now time.Time) round.Report {
	c.mu.Lock()
	defer c.mu.Unlock()
	report := round.Report{Round: c.round}
	switch {
	case c.round == 0:
	case c.crowd.full():
		report.Crowd, report.Spread = true, c.crowd.spread()
		report.Until = now.Sub(c.gathererBegan) + min(max(c.holdUntil().Sub(now), 0), round.Lease)
	case c.alone.began.After(c.roundCutoff):
		report.Crowd, report.Until = true, c.alone.left.Sub(c.gathererBegan)
	}
	return report
}

// Hear takes the answer to a report that was sent at the given time.
func (c *Core) Hear(news round.News, report round.Report, sent, now time.Time) {
	c.mu.Lock()
	defer c.mu.Unlock()
	if news.Round == report.Round && news.Round != c.round { // A later answer has overtaken it.
		return
	}
	if c.gathererBegan = now.Add(-news.Clock); news.Round == c.round {
		return
	}
	c.round = news.Round
	if cutoff := sent.Add(news.Cutoff); news.Frees && cutoff.After(c.roundCutoff) {
		c.roundCutoff = cutoff
		c.free(cutoff)
	}
}

func (c *Core) free(cutoff time.Time) {
	if cutoff.After(c.cutoff) {
		c.cutoff = cutoff
		c.crowd.forgetUntil(cutoff)
	}
}

// SinceCrowd is how long the oldest head may have waited, whether or not there is one.
func (c *Core) SinceCrowd(now time.Time) time.Duration {
	c.mu.Lock()
	defer c.mu.Unlock()
	return min(now.Sub(c.cutoff), now.Sub(c.began)+c.uncrowded)
}

// Step releases the heads that have had their crowd, and returns what to send now. alone says
// that the report has changed, because the relay's own crowd left without a round.
func (c *Core) Step(rules round.Rules, now time.Time) (flights []*Flight, alone bool) {
	c.mu.Lock()
	c.rules = rules
	alone = c.goAlone(now)
	released := c.pool.release(c.cutoff)
	again, noticed := c.overdue(now.Add(rules.Step / 2)) // Due at the nearest step.
	sample := c.pool.sample(sweepPerStep)
	c.mu.Unlock()

	c.doubt(noticed)
	var doneWaiting, done, kept, ready []*entry
	for _, e := range sample {
		if c.done(e.Head) {
			doneWaiting = append(doneWaiting, e)
		}
	}
	for i, e := range append(released, again...) {
		switch {
		case c.done(e.Head):
			done = append(done, e)
		case i < len(released) && e.Wait != nil && e.Wait():
			kept = append(kept, e)
		default:
			ready = append(ready, e)
		}
	}

	c.mu.Lock()
	defer c.mu.Unlock()
	c.pool.forgetWaiting(doneWaiting)
	for _, e := range done {
		c.pool.forget(e)
	}
	for _, e := range kept {
		e.came = c.after(now)
	}
	c.pool.waiting = append(c.pool.waiting, kept...)
	for _, e := range ready {
		if e.offers == 0 {
			e.came = now
		}
		c.line.push(e)
	}
	return c.launch(now), alone
}

// holdUntil is the earliest that a full crowd leaves alone. Even in a lull it waits a step, in
// which other crowds may make a round with it.
func (c *Core) holdUntil() time.Time {
	until, lull := c.filled.Add(c.rules.Step), c.roundCutoff.Add(c.rules.Lull)
	if lull.After(until) {
		return lull
	}
	return until
}

// goAlone frees the relay's own crowd if the network has no rounds. Where it has, a head that
// left between two of them would show which relay had just been filled.
func (c *Core) goAlone(now time.Time) bool {
	if !c.crowd.full() || now.Before(c.holdUntil()) || c.round == 0 && now.Sub(c.began) < firstNews {
		return false
	}
	// A client may have come since now was read.
	left := c.crowd.clients[CrowdSize-1].at
	if now.After(left) {
		left = now
	}
	c.alone.began, c.alone.left = c.crowd.began(), c.after(left)
	c.free(c.alone.left)
	return true
}
