package intake

import (
	"context"
	"sync"
	"sync/atomic"
	"time"

	"keelstone.example/treepollen/internal/clock"
)

const (
	// gatePlaces bounds the steps that wait, a fraction of a second's work.
	//
	// That is a turn for each connection of the proxy in examples/nginx. So in an
	// overload of ordinary hand-ins the proxy fills first, and turns the rest away,
	// which spares the relay reading and answering them.
	gatePlaces = 1536 * turnSteps
	// turnSteps is what an ordinary hand-in needs, and the fewest places that a job
	// takes. Or small jobs would hold all connections before any got a "retry".
	turnSteps = 4
	// gatePatience ends a job that too many large ones have kept waiting.
	gatePatience = 2 * time.Second
	// workSlice is how long a worker runs before the network gets its turn.
	workSlice = 500 * time.Microsecond
)

// A gate runs the costly steps of hand-ins, such as signature checks, on its
// own workers. They take a few steps for each waiting source in turn, so a source
// that sends much delays mostly itself.
type gate struct {
	places *quota
	wake   clock.Signal
	// backlog is the steps of the jobs that have not ended.
	backlog atomic.Int64

	mu    sync.Mutex
	lanes map[source]*job // the last waiting job of each source
	// The first waiting job of each source, in the order of their turns.
	first, last *job
	closed      bool
}

type job struct {
	from        source
	step        func(i int)
	next, steps int
	deadline    time.Time
	done        sync.WaitGroup

	behind *job // the next of the same source
	after  *job // the next to have a turn
}

// turn takes the job's next steps, and reports whether any are left.
func (j *job) turn() (more bool) {
	for end := min(j.next+turnSteps, j.steps); j.next < end; j.next++ {
		j.step(j.next)
	}
	return j.next < j.steps
}

func newGate() *gate {
	return &gate{places: newQuota(gatePlaces), wake: clock.NewSignal(), lanes: make(map[source]*job)}
}

// reserve takes the places for a run, unless the gate is overloaded. It is apart
// from run so that a hand-in which is turned away allocates nothing.
func (g *gate) reserve(from source, steps int) bool {
	return g.places.take(from, max(steps, turnSteps))
}

// run calls step(0) to step(steps-1) in order, and frees the places reserved for
// them. If the gate is too slow or closed it leaves out the last ones, or all.
func (g *gate) run(from source, steps int, step func(i int)) {
	defer g.places.give(from, max(steps, turnSteps))
	g.backlog.Add(int64(steps))
	defer g.backlog.Add(-int64(steps))
	j := &job{from: from, step: step, steps: steps, deadline: time.Now().Add(gatePatience)}
	if j.done.Add(1); g.enqueue(j) {
		j.done.Wait()
	}
}

func (g *gate) enqueue(j *job) bool {
	g.mu.Lock()
	defer g.mu.Unlock()
	if g.closed {
		return false
	}
	if ahead := g.lanes[j.from]; ahead != nil {
		ahead.behind = j
	} else {
		g.lineUp(j)
	}
	g.lanes[j.from] = j
	g.wake.Raise()
	return true
}

func (g *gate) lineUp(j *job) {
	if g.first == nil {
		g.first = j
	} else {
		g.last.after = j
	}
	g.last = j
}

// take removes the job whose turn it is. It returns nil if none waits, and
// then closes the gate if stopping is set.
func (g *gate) take(stopping bool) *job {
	g.mu.Lock()
	defer g.mu.Unlock()
	j := g.first
	if j == nil {
		g.closed, g.last = g.closed || stopping, nil
		return nil
	}
	if g.first = j.after; j.behind != nil {
		g.lineUp(j.behind)
	} else {
		delete(g.lanes, j.from)
	}
	if j.after, j.behind = nil, nil; g.first != nil {
		g.wake.Raise()
	}
	return j
}

// work takes steps until ctx ends, and calls pause after each workSlice of them.
func (g *gate) work(ctx context.Context, pause func()) {
	var worked time.Duration
	for {
		stopping := ctx.Err() != nil
		j := g.take(stopping)
		if j == nil {
			if stopping {
				return
			}
			select {
			case <-g.wake:
			case <-ctx.Done():
			}
			continue
		}
		start := time.Now()
		if stopping || start.After(j.deadline) || !j.turn() || !g.enqueue(j) {
			j.done.Done()
		}
		if worked += time.Since(start); worked >= workSlice {
			worked = 0
			pause()
		}
	}
}
