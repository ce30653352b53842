package mix

import (
	"net/netip"
	"sync"
	"time"

	"keelstone.example/treepollen/internal/shared/round"
)

const (
	// firstNews is how long a relay that has just started waits to hear whether there are rounds.
	firstNews = 3 * time.Second
	// lotLife is how long a round's heads take to leave, after the step that frees them.
	lotLife = time.Second
	// quietSteps without a crowd leave too little of the ten minutes for the rest of the road.
	quietSteps = 480 * round.StepsPerTick
)

// Core counts one relay's clients, and decides until when its heads have had a crowd. It is safe for concurrent use.
type Core struct {
	mu    sync.Mutex
	crowd crowd
	began time.Time
	// uncrowded is how long earlier runs had gone without a crowd.
	uncrowded time.Duration
	// cutoff is the moment until which heads have had a crowd.
	cutoff time.Time
	// round and roundCutoff are the latest news. Both are zero until there is some.
	round       uint64
	roundCutoff time.Time
	// lot is the latest round's, which was heard of at lotHeard.
	lot      round.Lot
	lotHeard time.Time
	// gathererBegan is when the gatherer's clock read zero, or a little later.
	gathererBegan time.Time
	// filled is when the crowd last became full, and rules are those of the latest step.
	filled time.Time
	rules  round.Rules
	// alone is the latest crowd that this relay released by itself.
	alone struct{ began, left time.Time }
}

// NewCore returns a Core that has had no client.
func NewCore(now time.Time) *Core { return &Core{crowd: newCrowd(), began: now} }

// Visit counts a client, unless addr is zero, and returns the time at which its heads count as
// having come. changed says that the report has.
func (c *Core) Visit(addr netip.Addr, now time.Time) (came time.Time, changed bool) {
	c.mu.Lock()
	defer c.mu.Unlock()
	if addr.IsValid() {
		full, spread := c.crowd.full(), c.crowd.spread()
		if c.crowd.add(addr, now); !full {
			c.filled = now
		}
		changed = full != c.crowd.full() || spread != c.crowd.spread()
	}
	return c.after(now), changed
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
	c.round, c.lot = news.Round, 0
	// A cutoff that is yet to come would free heads that no crowd has followed.
	if cutoff := sent.Add(news.Cutoff); news.Frees && cutoff.After(c.roundCutoff) && !cutoff.After(now) {
		c.roundCutoff, c.lot, c.lotHeard = cutoff, round.Lot(news.Round), now
		c.free(cutoff)
	}
}

func (c *Core) free(cutoff time.Time) {
	if cutoff.After(c.cutoff) {
		c.cutoff = cutoff
		c.crowd.forgetUntil(cutoff)
	}
}

// Lot says where heads go now. A round's carriers serve only while its heads leave.
// Or else, where rounds are rare, a log could see that many of them lie and then hand out its tags.
func (c *Core) Lot(now time.Time) round.Lot {
	c.mu.Lock()
	defer c.mu.Unlock()
	if now.Sub(c.lotHeard) > c.rules.Step+lotLife {
		return 0
	}
	return c.lot
}

// HasCrowd reports whether a full crowd waits.
func (c *Core) HasCrowd() bool {
	c.mu.Lock()
	defer c.mu.Unlock()
	return c.crowd.full()
}

// SinceCrowd is how long the oldest head may have waited, whether or not there is one.
func (c *Core) SinceCrowd(now time.Time) time.Duration {
	c.mu.Lock()
	defer c.mu.Unlock()
	return min(now.Sub(c.cutoff), now.Sub(c.began)+c.uncrowded)
}

// Step returns the moment until which heads may leave. alone says that the report has changed,
// because the relay's own crowd leaves without a round.
func (c *Core) Step(rules round.Rules, now time.Time) (cutoff time.Time, alone bool) {
	c.mu.Lock()
	defer c.mu.Unlock()
	c.rules = rules
	alone = c.goAlone(now)
	return c.cutoff, alone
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
