package custody

import (
	"context"
	"sync"
	"sync/atomic"
	"time"

	"keelstone.example/treepollen/head"
	"keelstone.example/treepollen/internal/machine/clock"
	"keelstone.example/treepollen/internal/machine/must"
)

// Parcels that wait for no beat are kept apart by a pause that
// grows with the load. Up to pauseCredit of idle time is set
// against that, so that at a moderate load heads leave at once.
const (
	basePause      = 1500 * time.Microsecond
	pausePerHead   = 15 * time.Microsecond
	pausePerFlight = time.Millisecond
	maxPause       = 10 * time.Millisecond
	pauseCredit    = 4 * time.Millisecond
	maxQueued      = 16
)

// After a parcel of busyHeads, the next gathers for up to maxPause, as long as the
// heads that still wait for their checks would keep the core busy during its flight.
const (
	busyHeads   = 16
	flightHeads = 64
	gatherStep  = 500 * time.Microsecond
)

// If flights take minGather or more, a small parcel leaves one flight after the last, or maxGather. So
// a client waits twice as long at worst, and custodians that are far or busy get far fewer calls and syncs.
const (
	minGather = 20 * time.Millisecond
	maxGather = 100 * time.Millisecond
)

// Custodians that take longer than distance explains are overloaded. They get
// fewer, larger parcels: about slowFlights in the time by which they are late.
const (
	longRoundTrip = 150 * time.Millisecond
	slowFlights   = 2
)

// sealGroup is the heads that share one parcel and one outcome.
type sealGroup struct {
	load
	// These count repeats too, so that the time of leaving does not show that two clients had the same head.
	handIns, offeredHeads, offeredBytes int

	timeout *time.Timer
	once    sync.Once
	done    chan struct{}
	err     error // Set before done is closed.
}

func newSealGroup(limit time.Duration) *sealGroup {
	g := &sealGroup{done: make(chan struct{})}
	g.timeout = time.AfterFunc(limit, func() { g.finish(ErrTooFewCopies) })
	return g
}

// finish tells those who wait. Only the first outcome counts.
func (g *sealGroup) finish(err error) {
	g.once.Do(func() {
		g.err = err
		close(g.done)
	})
}

// grouper is the group commit in front of an owner.
type grouper struct {
	wake     clock.Signal
	inFlight atomic.Int32
	// timedOut is set if the last parcel to end used up all its time.
	timedOut atomic.Bool
	backlog  atomic.Int64
	// limit is how long a group waits, if that is over sealTimeout.
	limit atomic.Int64

	mu      sync.Mutex
	queue   []*sealGroup
	traffic traffic
	holding bool // Set while the first group waits for a beat, and only a full one need wake it.
	stopped bool
}

func (g *grouper) seal(ctx context.Context, heads []head.Head) error {
	joined, err := g.join(make([]*sealGroup, 0, 2), heads)
	if err != nil {
		return err
	}
	defer func() {
		g.mu.Lock()
		defer g.mu.Unlock()
		g.traffic.answer(time.Now())
	}()
	for _, group := range joined {
		select {
		case <-group.done:
			if group.err != nil {
				return group.err
			}
		case <-ctx.Done():
			return ctx.Err()
		}
	}
	return nil
}

// join adds heads to the last group in the queue, and to new ones as it fills.
// It appends those groups to joined.
func (g *grouper) join(joined []*sealGroup, heads []head.Head) ([]*sealGroup, error) {
	g.mu.Lock()
	defer g.mu.Unlock()
	if g.stopped {
		return nil, errNotRunning
	}
	for _, h := range heads {
		for len(g.queue) == 0 || !g.queue[len(g.queue)-1].add(h) {
			if len(g.queue) == maxQueued {
				return nil, ErrFull
			}
			g.queue = append(g.queue, newSealGroup(max(time.Duration(g.limit.Load()), sealTimeout)))
		}
		last := g.queue[len(g.queue)-1]
		last.offeredHeads++
		last.offeredBytes += entrySize(h.Bytes())
		if len(joined) == 0 || joined[len(joined)-1] != last {
			joined = append(joined, last)
			last.handIns++
		}
	}
	if g.traffic.arrive(time.Now()); !g.holding || g.isFull() {
		g.wake.Raise()
	}
	return joined, nil
}

func (g *grouper) next() *sealGroup {
	g.mu.Lock()
	defer g.mu.Unlock()
	if len(g.queue) == 0 {
		return nil
	}
	first := g.queue[0]
	g.queue[0], g.queue = nil, g.queue[1:]
	return first
}

// gather waits until a time, for as long as the next parcel has only a few heads.
func (g *grouper) gather(ctx context.Context, until time.Time) {
	isSmall := func() bool {
		g.mu.Lock()
		defer g.mu.Unlock()
		return len(g.queue) == 1 && g.queue[0].offeredBytes < manyHeads
	}
	for time.Now().Before(until) && isSmall() && ctx.Err() == nil {
		g.wake.Wait(ctx, time.Until(until))
	}
}

// isFull needs g.mu, and a group.
func (g *grouper) isFull() bool { return len(g.queue) > 1 || g.queue[0].handIns >= fullParcel }

// hold lets the first group wait for the next beat while that gathers hand-ins, and reports whether the beat came.
func (g *grouper) hold(ctx context.Context) (onBeat bool) {
	g.mu.Lock()
	defer g.mu.Unlock()
	if len(g.queue) == 0 || !g.traffic.mayHold() {
		return false
	}
	g.holding = true
	defer func() { g.holding = false }()
	for beatAt := time.Now().Add(clock.UntilBeat(beat)); !g.isFull() && ctx.Err() == nil; {
		end := g.traffic.giveUpAt()
		if onBeat = !end.Before(beatAt); onBeat {
			end = beatAt
		}
		if !time.Now().Before(end) {
			g.traffic.noteWait(end)
			return onBeat
		}
		g.mu.Unlock()
		g.wake.Wait(ctx, time.Until(end))
		g.mu.Lock()
	}
	g.traffic.noteNewcomers()
	return false
}

// stop answers those who wait for a parcel that will never leave.
func (g *grouper) stop() {
	g.mu.Lock()
	defer g.mu.Unlock()
	for _, group := range g.queue {
		group.finish(errNotRunning)
	}
	g.stopped = true
}

// run commits each group without waiting for the ones before it.
func (g *grouper) run(ctx context.Context, usualDelay func() time.Duration, commit func(*load) error) {
	var flights sync.WaitGroup
	defer must.Wait(&flights)
	defer g.stop()
	var paidAt, leftAt time.Time
	for ctx.Err() == nil {
		if flight := usualDelay(); flight >= minGather {
			g.gather(ctx, leftAt.Add(min(flight, maxGather)))
		}
		onBeat := g.hold(ctx)
		group := g.next()
		if group == nil {
			g.wake.Wait(ctx, time.Hour)
			continue
		}
		leftAt, group.onBeat = time.Now(), onBeat
		others := g.inFlight.Add(1) - 1
		flights.Go(func() {
			began := time.Now()
			err := commit(&group.load)
			g.timedOut.Store(time.Since(began) >= sealTimeout)
			g.inFlight.Add(-1)
			group.timeout.Stop()
			group.finish(err)
		})
		if group.offeredBytes >= maxContents/2 { // A pause would bound the rate, and make no parcel much larger.
			continue
		}
		if earliest := time.Now().Add(-pauseCredit); paidAt.Before(earliest) {
			paidAt = earliest
		}
		pause := min(maxPause, basePause+time.Duration(group.offeredHeads)*pausePerHead+time.Duration(others)*pausePerFlight)
		delay := usualDelay()
		if g.timedOut.Load() {
			delay = sealTimeout
		}
		paidAt = paidAt.Add(max(pause, (delay-longRoundTrip)/slowFlights))
		latest := time.Now().Add(maxPause)
		clock.Sleep(ctx, time.Until(paidAt))
		for group.offeredHeads >= busyHeads && g.backlog.Load() > flightHeads && time.Now().Before(latest) {
			time.Sleep(gatherStep)
		}
	}
}
