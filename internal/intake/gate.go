package intake

import (
	"container/list"
	"context"
	"sync"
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

	mu     sync.Mutex
	lanes  map[source]*lane
	turns  list.List // of the lanes with a job that no worker holds
	closed bool
}

// A lane is the queue of one source.
type lane struct {
	from source
	jobs list.List
}

type job struct {
	step        func(i int)
	next, steps int
	deadline    time.Time
	done        chan struct{}
}

// turn takes the job's next steps, and reports whether any are left.
func (j *job) turn() (more bool) {
	for end := min(j.next+turnSteps, j.steps); j.next < end; j.next++ {
		j.step(j.next)
	}
	return j.next < j.steps
}

func newGate() *gate {
	return &gate{places: newQuota(gatePlaces), wake: clock.NewSignal(), lanes: make(map[source]*lane)}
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
	j := &job{step: step, steps: steps, deadline: time.Now().Add(gatePatience), done: make(chan struct{})}
	if g.enqueue(from, j) {
		<-j.done
	}
}

func (g *gate) enqueue(from source, j *job) bool {
	g.mu.Lock()
	defer g.mu.Unlock()
	if g.closed {
		return false
	}
	l, ok := g.lanes[from]
	if !ok {
		l = &lane{from: from}
		g.lanes[from] = l
	}
	if l.jobs.PushBack(j); l.jobs.Len() == 1 {
		g.turns.PushBack(l)
	}
	g.wake.Raise()
	return true
}

// take removes the job whose turn it is. It returns nil if none waits, and
// then closes the gate if stopping is set.
func (g *gate) take(stopping bool) (source, *job) {
	g.mu.Lock()
	defer g.mu.Unlock()
	if g.turns.Len() == 0 {
		g.closed = g.closed || stopping
		return source{}, nil
	}
	l := g.turns.Remove(g.turns.Front()).(*lane)
	j := l.jobs.Remove(l.jobs.Front()).(*job)
	if l.jobs.Len() > 0 {
		g.turns.PushBack(l)
	} else {
		delete(g.lanes, l.from)
	}
	if g.turns.Len() > 0 {
		g.wake.Raise()
	}
	return l.from, j
}

// work takes steps until ctx ends, and calls pause after each workSlice of them.
func (g *gate) work(ctx context.Context, pause func()) {
	var worked time.Duration
	for {
		stopping := ctx.Err() != nil
		from, j := g.take(stopping)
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
		if stopping || start.After(j.deadline) || !j.turn() || !g.enqueue(from, j) {
			close(j.done)
		}
		if worked += time.Since(start); worked >= workSlice {
			worked = 0
			pause()
		}
	}
}
