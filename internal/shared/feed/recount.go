package feed

import (
	"context"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sync/semaphore"
	"golang.org/x/time/rate"

	"keelstone.example/treepollen/internal/machine/clock"
	"keelstone.example/treepollen/internal/machine/must"
	"keelstone.example/treepollen/internal/machine/peer"
	"keelstone.example/treepollen/internal/shared/directory"
)

// The mark Settled says that neighbours once had an entry. A recount shows that they still have it.
// It asks only for their tenure, so it names no entry and waits for no disk.
const (
	// Beyond sparingRate a second, recounts share their calls: one for each hand-in would be most of a relay's calls.
	// Once manyWaiting have gathered they go sooner, up to recountRate, so that they do not fill the door.
	sparingRate, recountRate, recountBurst = 8, 50, 50
	manyWaiting                            = 16
	// A neighbour that takes lateAfter is still waited for, but the next one is asked too.
	lateAfter    = 400 * time.Millisecond
	recountLimit = 1500 * time.Millisecond
)

// Copies is what a recount finds of an entry.
type Copies int

// What a recount can find.
const (
	// Uncounted means that too few neighbours have answered.
	Uncounted Copies = iota
	TooFew
	Enough
)

// A Recount is made of the calls to neighbours that begin after it.
type Recount struct {
	of     *recounter
	number uint64
	ends   time.Time
}

type recounter struct {
	*Feed
	due      clock.Signal
	gathered clock.Signal
	stepTurn *semaphore.Weighted
	known    atomic.Pointer[editionsQuorum]

	mu          sync.Mutex
	inventories map[string]*inventory
	// latest is the number of the last recount, and lacking that of the last which found too few of something.
	latest, lacking uint64
	sent            uint64    // the latest when calls last went out
	ends            time.Time // of the latest
	asked           []string
	// A neighbour has one call at a time. tried is the last recount for which one has ended.
	calling, down map[string]time.Time
	tried         map[string]uint64
	// answeredAfter is the last recount that had begun when a neighbour last answered.
	answeredAfter map[string]uint64
	advanced      chan struct{}
}

type editionsQuorum struct {
	under  *directory.Directory
	quorum directory.CustodyQuorum
}

func newRecounter(f *Feed) *recounter {
	return &recounter{
		Feed: f, due: clock.NewSignal(), gathered: clock.NewSignal(), stepTurn: semaphore.NewWeighted(1), inventories: map[string]*inventory{},
		calling: map[string]time.Time{}, down: map[string]time.Time{}, tried: map[string]uint64{},
		answeredAfter: map[string]uint64{}, advanced: make(chan struct{}),
	}
}

// Recount begins one. It does not block.
func (f *Feed) Recount() Recount {
	c := f.recounter
	c.mu.Lock()
	defer c.mu.Unlock()
	c.latest, c.ends = c.latest+1, time.Now().Add(recountLimit)
	if c.due.Raise(); c.latest-c.sent == manyWaiting {
		c.gathered.Raise()
	}
	return Recount{c, c.latest, c.ends}
}

// Hurry has the recount go out without waiting for others to share it.
func (r Recount) Hurry() { r.of.gathered.Raise() }

// CopiesOf waits until it knows whether an entry is here and at enough neighbours, or the recount's time is up.
func (r Recount) CopiesOf(ctx context.Context, key Key) Copies {
	position, quorum := r.of.positionOf(key), r.of.quorum()
	found := r.await(ctx, r.ends, position, quorum)
	// Its own calls began only when the open ones had been answered, so on a slow link they need their own time.
	if found == Uncounted && r.hasHeardEarlierCalls(quorum) {
		found = r.await(ctx, r.ends.Add(recountLimit), position, quorum)
	}
	return found
}

func (r Recount) hasHeardEarlierCalls(quorum directory.CustodyQuorum) bool {
	c := r.of
	c.mu.Lock()
	defer c.mu.Unlock()
	return quorum.IsMetBy(slices.DeleteFunc(slices.Clone(c.asked), func(name string) bool { return c.answeredAfter[name] < r.number }))
}

func (r Recount) await(ctx context.Context, end time.Time, position uint64, quorum directory.CustodyQuorum) Copies {
	ctx, cancel := context.WithDeadline(ctx, end)
	defer cancel()
	for {
		found, advanced := r.finds(position, quorum, ctx.Err() != nil)
		if advanced == nil {
			return found
		}
		select {
		case <-advanced:
		case <-ctx.Done():
		}
	}
}

// finds returns a channel while more answers are worth waiting for.
func (r Recount) finds(position uint64, quorum directory.CustodyQuorum, isOver bool) (Copies, <-chan struct{}) {
	c := r.of
	c.mu.Lock()
	defer c.mu.Unlock()
	if c.areHeld(position, quorum, r.number) {
		return Enough, nil
	}
	var answered []string
	awaited, timely := len(c.asked) == 0, false
	for _, name := range c.asked {
		if has := c.inventories[name]; c.tried[name] < r.number {
			_, isDown := c.down[name]
			awaited, timely = true, timely || !isDown
		} else if has != nil && has.heard >= r.number {
			answered = append(answered, name)
		}
	}
	switch {
	case quorum.IsMetBy(answered) && (isOver || !timely):
		c.lacking = max(c.lacking, r.number)
		return TooFew, nil
	case isOver || !awaited:
		return Uncounted, nil
	}
	return Uncounted, c.advanced
}

// areHeld counts the neighbours that have been heard since a recount began, and have failed none since. It needs c.mu.
func (c *recounter) areHeld(position uint64, quorum directory.CustodyQuorum, since uint64) bool {
	holders := make([]string, 0, widelyAsked)
	for name, has := range c.inventories {
		if has.heard >= max(since, c.tried[name]) && has.held.has(position) {
			holders = append(holders, name)
		}
	}
	return position != 0 && quorum.IsMetBy(holders)
}

// HasCopies reports whether enough neighbours have had an entry since the last recount that found too few of any. It calls nobody.
func (f *Feed) HasCopies(key Key) bool {
	position, quorum, c := f.positionOf(key), f.recounter.quorum(), f.recounter
	c.mu.Lock()
	defer c.mu.Unlock()
	return c.areHeld(position, quorum, c.lacking)
}

// quorum is worked out once for each edition, since that walks the whole ring.
func (c *recounter) quorum() directory.CustodyQuorum {
	known, d := c.known.Load(), c.env.Directory.Get()
	if known == nil || known.under != d {
		known = &editionsQuorum{d, d.SettlingQuorum(c.env.Self)}
		c.known.Store(known)
	}
	return known.quorum
}

func (c *recounter) run(ctx context.Context) {
	var calls sync.WaitGroup
	defer must.Wait(&calls)
	select {
	case <-c.Ready():
		c.Recount() // Custody may have settled heads from before the start.
	case <-ctx.Done():
	}
	sparing := rate.NewLimiter(sparingRate, recountBurst)
	for pace := peer.NewShares(recountRate, recountBurst); pace.Wait(ctx, c.env.Self, 1) == nil; {
		number, names, pause := c.nextCalls()
		for _, name := range names {
			calls.Go(func() { c.call(ctx, name, number, &calls) })
		}
		c.due.Wait(ctx, pause)
		c.gather(ctx, sparing.Reserve())
	}
}

// gather waits for a turn, or until many recounts wait or one is hurried. Those use up no turn, or the next would wait the longer.
func (c *recounter) gather(ctx context.Context, turn *rate.Reservation) {
	if turn.Delay() > 0 && c.gathered.Wait(ctx, turn.Delay()) && turn.Delay() > 0 {
		turn.Cancel()
	}
}

// nextCalls names those to call for the latest recount, and says when one could be late.
func (c *recounter) nextCalls() (number uint64, names []string, pause time.Duration) {
	c.mu.Lock()
	defer c.mu.Unlock()
	now := time.Now()
	if c.sent, pause = c.latest, time.Hour; now.After(c.ends) {
		return 0, nil, pause
	}
	c.choose()
	for _, name := range c.asked {
		if _, isCalled := c.calling[name]; !isCalled && c.tried[name] < c.latest {
			c.calling[name], names = now, append(names, name)
		}
		if left := lateAfter - now.Sub(c.calling[name]); left > 0 {
			pause = min(pause, left)
		}
	}
	return c.latest, names, pause
}

// choose takes the nearest live neighbours with a spare, and any others that the settler has lately counted on. It needs c.mu.
func (c *recounter) choose() {
	for name, since := range c.calling {
		if time.Since(since) >= lateAfter {
			c.down[name] = time.Now()
		}
	}
	d, quorum := c.env.Directory.Get(), c.quorum()
	c.asked = c.liveAfter(quorum.Total+spareAsked, quorum, c.down)
	for name, has := range c.inventories {
		if node, _ := d.Node(name); node.Role != directory.Relay {
			delete(c.inventories, name)
		} else if time.Since(has.settledAt) < doubtTime && !slices.Contains(c.asked, name) {
			c.asked = append(c.asked, name)
		}
	}
	c.advance()
}

// advance wakes those who wait. It needs c.mu.
func (c *recounter) advance() {
	close(c.advanced)
	c.advanced = make(chan struct{})
}

// call asks for a neighbour's tenure. With a new one, the recount also waits for the latest entries.
func (c *recounter) call(ctx context.Context, name string, number uint64, calls *sync.WaitGroup) {
	limited, cancel := context.WithTimeout(ctx, holdsLimit)
	defer cancel()
	_, answered := c.ask(limited, name, nil)
	if answered {
		if has, isFirst := c.beginSurvey(name); has != nil {
			hasLatest := make(chan struct{})
			if calls.Go(func() { c.survey(ctx, name, has, func() { close(hasLatest) }) }); isFirst {
				select {
				case <-hasLatest:
				case <-limited.Done():
				}
			}
		}
	}
	c.mu.Lock()
	defer c.mu.Unlock()
	delete(c.calling, name)
	if c.tried[name] = number; answered {
		c.answeredAfter[name] = c.latest
		delete(c.down, name)
		c.advance()
	} else {
		c.down[name] = time.Now()
		c.choose()
	}
	if !answered || number < c.latest {
		c.due.Raise()
	}
}
