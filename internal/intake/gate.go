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
	// That is four for each connection of the proxy in examples/nginx. So in an
	// overload of ordinary hand-ins the proxy fills first, and turns the rest away.
	// If the relay did, reading and answering them would take a third of its core.
	gatePlaces = 6144
	// gatePatience ends a job that too many large ones have kept waiting.
	gatePatience = 2 * time.Second
	// workSlice is how long a worker runs before the network gets its turn.
	workSlice = 500 * time.Microsecond
)

// A gate runs the costly steps of hand-ins, such as signature checks, on its
// own workers. They take one step for each waiting source in turn, so a source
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
	step     func() (more bool)
	deadline time.Time
	done     chan struct{}
}

func newGate() *gate {
	return &gate{places: newQuota(gatePlaces), wake: clock.NewSignal(), lanes: make(map[source]*lane)}
}

// run calls step(0) to step(steps-1) in order, and returns when they are done.
// If the gate is overloaded or closed it leaves out the last ones, or all.
func (g *gate) run(from source, steps int, step func(i int)) {
	if !g.places.take(from, steps) {
		return
	}
	defer g.places.give(from, steps)
	next := 0
	j := &job{deadline: time.Now().Add(gatePatience), done: make(chan struct{})}
	j.step = func() bool {
		step(next)
		next++
		return next < steps
	}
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
		if stopping || start.After(j.deadline) || !j.step() || !g.enqueue(from, j) {
			close(j.done)
		}
		if worked += time.Since(start); worked >= workSlice {
			worked = 0
			pause()
		}
	}
}
