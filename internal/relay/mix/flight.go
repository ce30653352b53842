package mix

import (
	"slices"
	"time"

	"keelstone.example/treepollen/head"
	"keelstone.example/treepollen/internal/shared/hop"
	"keelstone.example/treepollen/internal/shared/receipt"
)

const (
	// A relay has at most ownWindow heads on the road, and windowPerCarrier for each carrier.
	ownWindow, windowPerCarrier = 16384, 1024
	// quickOffers is how many offers follow each other without a pause. Two roads each, from the
	// second on, make it rare that liars stop them all. More failures mean overload or an outage.
	quickOffers = 4
	minPatience = time.Second
)

// Flight is one offer of a head, for all the entries of it whose turn came in one step.
type Flight struct {
	Head   head.Head
	Urgent bool
	// Roads is how many roads to send it by. Each shows the head's relay to one more carrier,
	// so the first offer has one. So has every offer under overload.
	Roads int

	subject head.ID
	entries []*entry
	offers  int
	// among is how many flights of its log were open when it left.
	among     int
	lost      int
	sent, due time.Time
	answered  bool
	checks    []func() bool
	// landed is set once the flight has left the window.
	landed bool
}

// SetCarriers sizes the window for that many carriers.
func (c *Core) SetCarriers(n int) {
	c.mu.Lock()
	defer c.mu.Unlock()
	c.window.size = min(ownWindow, n*windowPerCarrier)
}

// launch takes entries from the line while the window has room.
func (c *Core) launch(now time.Time) (flights []*Flight) {
	if c.brakes.step(c.window.open, &c.line, now); c.line.len() == 0 {
		return nil
	}
	byHead := make(map[head.ID]*Flight, min(c.line.len(), ownWindow))
	for {
		e, ok := c.line.pop(c.hasRoom)
		if !ok {
			break
		}
		if e.gone {
			continue
		}
		f := byHead[e.subject]
		if f == nil {
			f = &Flight{Head: e.Head, Roads: 1, subject: e.subject, offers: e.offers, sent: now}
			if f.offers > 0 && f.offers < quickOffers && c.line.len() < c.window.free() && !c.brakes.isOn(e.Head.LogID()) {
				f.Roads = 2
			}
			f.due = now.Add(min(c.patience.get()<<min(max(f.offers+2-quickOffers, 0), 4), hop.Patience))
			byHead[e.subject], flights = f, append(flights, f)
			c.window.change(e.Head.LogID(), 1)
			if !e.Urgent {
				c.line.endTurn()
			}
		}
		e.offers++
		f.entries, f.Urgent = append(f.entries, e), f.Urgent || e.Urgent
	}
	for _, f := range flights {
		f.among = c.window.open[f.Head.LogID()]
	}
	c.flights = append(c.flights, flights...)
	return flights
}

func (c *Core) hasRoom(log head.LogID) bool {
	return c.window.hasRoom(log) && c.brakes.allows(log, c.window.open[log])
}

// overdue ends the flights that are due, and returns their entries. A flight with notices is
// given more time instead, and returned for them to be checked.
func (c *Core) overdue(now time.Time) (again []*entry, noticed []notices) {
	c.flights = slices.DeleteFunc(c.flights, func(f *Flight) bool {
		if now.Before(f.due) {
			return false
		}
		if len(f.checks) > 0 && !f.landed {
			noticed = append(noticed, notices{f, f.checks})
			f.checks, f.due = nil, f.sent.Add(hop.Patience)
			return false
		}
		for _, e := range f.entries {
			if !e.gone {
				again = append(again, e)
			}
		}
		c.land(f, hop.Patience)
		return true
	})
	return again, noticed
}

type notices struct {
	flight *Flight
	checks []func() bool
}

// doubt makes the flights due whose notices are all false. Call it with no lock held.
func (c *Core) doubt(noticed []notices) {
	for _, n := range noticed {
		if !slices.ContainsFunc(n.checks, func(check func() bool) bool { return check() }) {
			c.mu.Lock()
			n.flight.due = n.flight.sent
			c.mu.Unlock()
		}
	}
}

func (c *Core) land(f *Flight, took time.Duration) {
	if !f.landed {
		f.landed = true
		c.brakes.observe(f.Head, f.among, c.line.seats(f.Head.LogID()), took)
		c.window.change(f.Head.LogID(), -1)
	}
}

func (c *Core) answered(f *Flight, now time.Time) {
	if !f.answered {
		f.answered = true
		c.patience.observe(now.Sub(f.sent))
	}
}

// Lost says that one of f's roads will bring no receipt.
func (c *Core) Lost(f *Flight) {
	c.mu.Lock()
	defer c.mu.Unlock()
	if f.lost++; f.lost == f.Roads {
		c.land(f, hop.Patience)
		if f.offers+1 < quickOffers {
			f.due = f.sent
		}
	}
}

// Noticed takes a claim that an auditor has f's head and is working on it. Another road would
// then be no faster, and a log that is slow on purpose could have its tag shown to more carriers.
// Step calls check only if the receipt is late, which spares most signatures.
func (c *Core) Noticed(f *Flight, now time.Time, check func() bool) {
	c.mu.Lock()
	defer c.mu.Unlock()
	if !f.answered {
		c.brakes.of(f.Head.LogID()).noticed++
	}
	c.answered(f, now)
	f.checks = append(f.checks, check)
}

// Receipted ends f's entries with a verified receipt, also if f was given up. It reports
// whether any was still in the pool.
func (c *Core) Receipted(f *Flight, r receipt.Receipt, now time.Time) bool {
	var ended []*entry
	c.mu.Lock()
	c.answered(f, now)
	c.land(f, now.Sub(f.sent))
	f.due = f.sent
	for _, e := range f.entries {
		if c.pool.forget(e) {
			ended = append(ended, e)
		}
	}
	c.mu.Unlock()
	for _, e := range ended {
		if e.Result != nil {
			e.Result(r)
		}
	}
	return len(ended) > 0
}

// patience follows the time in which three answers in four come. Liars who delay theirs are
// too few to move that.
type patience struct{ usual time.Duration }

func (p *patience) observe(took time.Duration) {
	if took > p.usual {
		p.usual += max(p.usual, minPatience/2) * 3 / 64
	} else {
		p.usual -= p.usual / 64
	}
}

func (p *patience) get() time.Duration { return max(minPatience, p.usual*9/8+hop.NoticeAfter) }
