package feed

import (
	"context"
	"maps"
	"slices"
	"sync"
	"time"

	"keelstone.example/treepollen/internal/machine/clock"
	"keelstone.example/treepollen/internal/machine/must"
	"keelstone.example/treepollen/internal/machine/peer"
	"keelstone.example/treepollen/internal/shared/directory"
)

// The mark Settled says that neighbours once had an entry. A recount shows that they have it now.
// What it asks follows from the feed alone, so it tells nobody which entry a client waits for.
const (
	// Beyond recountRate a second, hand-ins share a recount.
	recountRate, recountBurst = 5, 32
	// A wait that ends with so much silence was in vain: its few clients each wait for their answer. They get another burst.
	vainSilence = time.Second / recountRate * 9 / 10
	// recountLimit leaves a client the time for custody.
	recountLimit = time.Second
	// Each recount asks about what a neighbour has yet to confirm of the last latestAsked entries.
	// Older ones follow, surveyStep at a time.
	latestAsked, surveyStep = 64, 2048
	surveyPause             = time.Second
)

// stillHolds is Holds, with the tenure for which the answer is good.
const stillHolds peer.Method[[]Key, holdings] = "feed.still-holds"

type holdings struct {
	Tenure uint64
	Held   []bool `cbor:",omitempty"`
}

func (f *Feed) serveStillHolds(ctx context.Context, from string, keys []Key) (h holdings, err error) {
	if h.Tenure = f.tenure.Load(); len(keys) > 0 {
		defer f.countServing(from, -1)
		if f.countServing(from, 1) > auditorCallsAtOnce { // Recounts overlap, so a relay may have that many.
			return holdings{h.Tenure, make([]bool, len(keys))}, nil
		}
		h.Held, err = f.serveHolds(ctx, from, keys)
	}
	return h, err
}

// positions is a set of places in this node's feed.
type positions map[uint64]uint64

func (p positions) add(position uint64)      { p[position/64] |= 1 << (position % 64) }
func (p positions) has(position uint64) bool { return p[position/64]>>(position%64)&1 != 0 }

// An inventory is what one neighbour has confirmed in one tenure.
type inventory struct {
	tenure uint64
	began  time.Time
	held   positions
	// The survey goes down from the newest entry, and begins again at ever longer intervals.
	unsurveyed uint64
	surveyDue  time.Time
	// askedUpTo is the end of the feed at the last call.
	askedUpTo uint64
}

// A Recount is one call to each neighbour.
type Recount struct {
	of *recounter
	// The rest needs of.mu.
	quorum   directory.CustodyQuorum
	end      uint64 // of the feed, when it began
	answers  map[string]*inventory
	isOver   bool
	advanced chan struct{}
}

type recounter struct {
	*Feed
	wanted clock.Signal

	mu          sync.Mutex
	next, last  *Recount
	wantedAt    time.Time
	inventories map[string]*inventory
	down        map[string]time.Time
}

func newRecounter(f *Feed) *recounter {
	c := &recounter{Feed: f, wanted: clock.NewSignal(), inventories: map[string]*inventory{}, down: map[string]time.Time{}}
	c.next = c.newRecount()
	return c
}

func (c *recounter) newRecount() *Recount {
	return &Recount{of: c, answers: map[string]*inventory{}, advanced: make(chan struct{})}
}

// Recount returns one that has yet to begin. It does not block.
func (f *Feed) Recount() *Recount {
	c := f.recounter
	c.mu.Lock()
	defer c.mu.Unlock()
	c.wantedAt = time.Now()
	c.wanted.Raise()
	return c.next
}

// Confirms waits until it knows whether an entry is here and at enough neighbours.
func (r *Recount) Confirms(ctx context.Context, key Key) bool {
	record, _ := r.of.Get(key)
	for {
		r.of.mu.Lock()
		found, isOver, advanced := r.finds(record.Position), r.isOver, r.advanced
		r.of.mu.Unlock()
		if found || isOver {
			return found
		}
		select {
		case <-advanced:
		case <-ctx.Done():
			return false
		}
	}
}

func (r *Recount) finds(position uint64) bool {
	holders := make([]string, 0, widelyAsked)
	for name, has := range r.answers {
		if has.held.has(position) {
			holders = append(holders, name)
		}
	}
	return len(holders) > 0 && r.quorum.IsMetBy(holders)
}

// LostCopies reports whether the last recount found too few of an entry. Before the first, any may have.
func (f *Feed) LostCopies(key Key) bool {
	record, _ := f.Get(key)
	c := f.recounter
	c.mu.Lock()
	defer c.mu.Unlock()
	return c.last == nil || record.Position <= c.last.end && !c.last.finds(record.Position)
}

func (c *recounter) run(ctx context.Context) {
	var counting sync.WaitGroup
	defer must.Wait(&counting)
	select {
	case <-c.Ready():
	case <-ctx.Done():
	}
	for pace := peer.NewShares(recountRate, recountBurst); ctx.Err() == nil; {
		if pace.Wait(ctx, c.env.Self, 1) == nil {
			c.mu.Lock()
			if time.Since(c.wantedAt) >= vainSilence {
				pace = peer.NewShares(recountRate, recountBurst)
			}
			r := c.next
			c.next = c.newRecount()
			select {
			case <-c.wanted: // by those who have r
			default:
			}
			c.mu.Unlock()
			counting.Go(func() { c.count(ctx, r) })
		}
		for !c.isWanted(ctx) {
		}
	}
	c.mu.Lock()
	defer c.mu.Unlock()
	c.next.isOver = true
	close(c.next.advanced)
}

// isWanted waits for a while. Without hand-ins, only a recount that too few have answered is repeated.
func (c *recounter) isWanted(ctx context.Context) bool {
	select {
	case <-c.wanted:
	case <-ctx.Done():
	case <-time.After(clock.UntilBeat(minReviewPause)):
		c.mu.Lock()
		defer c.mu.Unlock()
		return c.last != nil && !c.last.quorum.IsMetBy(slices.Collect(maps.Keys(c.last.answers)))
	}
	return true
}

func (c *recounter) count(ctx context.Context, r *Recount) {
	ctx, cancel := context.WithTimeout(ctx, recountLimit)
	defer cancel()
	d, end := c.env.Directory.Get(), c.End()
	quorum, latest := d.SettlingQuorum(c.env.Self), c.List(end-min(end, latestAsked), latestAsked)
	c.mu.Lock()
	r.quorum, r.end = quorum, end
	neighbours := c.liveAfter(quorum.Total+spareAsked, quorum, c.down)
	c.mu.Unlock()
	var asking sync.WaitGroup
	for _, name := range neighbours {
		asking.Go(func() {
			has, isNew := c.ask(ctx, name, end, latest)
			if isNew { // What it confirmed before is void.
				has, _ = c.ask(ctx, name, end, latest)
			}
			c.mu.Lock()
			defer c.mu.Unlock()
			if has == nil {
				c.down[name] = time.Now()
				return
			}
			delete(c.down, name)
			close(r.advanced)
			r.answers[name], r.advanced = has, make(chan struct{})
		})
	}
	asking.Wait()
	c.mu.Lock()
	defer c.mu.Unlock()
	r.isOver, c.last = true, r
	close(r.advanced)
}

// ask brings a neighbour's inventory up to date. It returns nil if there is no answer.
func (c *recounter) ask(ctx context.Context, name string, end uint64, latest []Listing) (has *inventory, isNew bool) {
	asked := c.unconfirmed(name, end, latest)
	keys := make([]Key, len(asked))
	for i, listing := range asked {
		keys[i] = listing.Key
	}
	reply, err := stillHolds.Call(ctx, c.env.Net, name, keys)
	if err != nil || len(reply.Held) != len(keys) {
		return nil, false
	}
	c.mu.Lock()
	defer c.mu.Unlock()
	if has = c.inventories[name]; has == nil || has.tenure != reply.Tenure {
		fresh := &inventory{tenure: reply.Tenure, began: time.Now(), held: positions{}}
		if has != nil { // A liar may name a new tenure each time.
			fresh.surveyDue = has.began.Add(surveyPause)
		}
		has, isNew, c.inventories[name] = fresh, true, fresh
	}
	for i, held := range reply.Held {
		if held {
			has.held.add(asked[i].Position)
		}
	}
	return has, isNew
}

// unconfirmed chooses what to ask a neighbour about.
func (c *recounter) unconfirmed(name string, end uint64, latest []Listing) []Listing {
	var older []Listing
	if after, count := c.nextSurveyed(name, end); count > 0 {
		older = c.List(after, count)
	}
	c.mu.Lock()
	defer c.mu.Unlock()
	has := c.inventories[name]
	return slices.DeleteFunc(slices.Concat(older, latest), func(l Listing) bool { return has == nil || has.held.has(l.Position) })
}

func (c *recounter) nextSurveyed(name string, end uint64) (after uint64, count int) {
	c.mu.Lock()
	defer c.mu.Unlock()
	has, now, top := c.inventories[name], time.Now(), end-min(end, latestAsked)
	if has == nil {
		return 0, 0
	}
	if has.askedUpTo > 0 && has.askedUpTo < top { // More than the latest have come since.
		has.unsurveyed, has.surveyDue = top, now
	}
	if has.askedUpTo = max(end, 1); now.Before(has.surveyDue) || top == 0 {
		return 0, 0
	}
	if has.unsurveyed == 0 {
		has.unsurveyed = top
	}
	step := min(has.unsurveyed, surveyStep)
	has.unsurveyed, has.surveyDue = has.unsurveyed-step, now.Add(surveyPause)
	if has.unsurveyed == 0 {
		has.surveyDue = has.surveyDue.Add(now.Sub(has.began))
	}
	return has.unsurveyed, int(step)
}
