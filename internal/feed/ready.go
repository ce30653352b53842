package feed

import (
	"context"
	"sync"
	"time"
)

// stragglerWait is how long a node waits for its last steady peers once most
// are done. They may be stalling on purpose.
const stragglerWait = 3 * time.Second

// readiness decides when a starting node has caught up. It cannot know how old
// its disk is, so it needs at least one peer's feed, and it asks all its steady
// peers, since some may have lost their disks too.
type readiness struct {
	done    chan struct{}
	changed chan struct{}

	mu       sync.Mutex
	expected []string
	tried    map[string]bool
	caughtUp bool
}

func newReadiness() *readiness {
	return &readiness{done: make(chan struct{}), changed: make(chan struct{}, 1), tried: map[string]bool{}}
}

func (r *readiness) expect(names []string) {
	r.mu.Lock()
	defer r.mu.Unlock()
	r.expected = names
}

func (r *readiness) report(name string, caughtUp bool) {
	r.mu.Lock()
	defer r.mu.Unlock()
	r.tried[name] = true
	r.caughtUp = r.caughtUp || caughtUp
	select {
	case r.changed <- struct{}{}:
	default:
	}
}

func (r *readiness) state() (caughtUp bool, untried, expected int) {
	r.mu.Lock()
	defer r.mu.Unlock()
	for _, name := range r.expected {
		if !r.tried[name] {
			untried++
		}
	}
	return r.caughtUp, untried, len(r.expected)
}

// isStranded reports that most steady peers have failed, and none has served.
func (r *readiness) isStranded() bool {
	caughtUp, untried, expected := r.state()
	return !caughtUp && 2*untried <= expected
}

func (r *readiness) await(ctx context.Context) {
	var stragglers <-chan time.Time
	for {
		select {
		case <-ctx.Done():
			return
		case <-stragglers:
			close(r.done)
			return
		case <-r.changed:
		}
		switch caughtUp, untried, expected := r.state(); {
		case !caughtUp:
		case untried == 0:
			close(r.done)
			return
		case 2*untried <= expected && stragglers == nil:
			stragglers = time.After(stragglerWait)
		}
	}
}
