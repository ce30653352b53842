package feed

import (
	"context"
	"sync"
	"time"

	"keelstone.example/treepollen/internal/clock"
	"keelstone.example/treepollen/internal/kv"
)

// stragglerWait is how long a node waits for its last steady peers once most
// are done. They may be stalling on purpose.
const stragglerWait = 3 * time.Second

// outcome is how catching up from one peer went.
type outcome int

const (
	untried outcome = iota
	failed
	// servedBlank: the peer has itself never caught up, so its feed may lack anything.
	servedBlank
	served
)

// readiness decides when a starting node has caught up. It cannot know how old
// its disk is, so it asks all its steady peers, and needs the feed of one node
// that has not lost its own disk. In a new network there is none, so blank
// feeds count if half of the steady peers have them and the rest have failed.
type readiness struct {
	done    chan struct{}
	changed clock.Signal

	mu       sync.Mutex
	expected []string
	outcomes map[string]outcome
	served   bool
}

func newReadiness() *readiness {
	return &readiness{done: make(chan struct{}), changed: clock.NewSignal(), outcomes: map[string]outcome{}}
}

func (r *readiness) expect(names []string) {
	r.mu.Lock()
	defer r.mu.Unlock()
	r.expected = names
}

func (r *readiness) report(name string, got outcome) {
	r.mu.Lock()
	defer r.mu.Unlock()
	r.outcomes[name] = max(r.outcomes[name], got)
	r.served = r.served || got == served
	r.changed.Raise()
}

// state says whether the node has had enough feeds, and whether most or all of
// its steady peers have been tried.
func (r *readiness) state() (caughtUp, most, all bool) {
	r.mu.Lock()
	defer r.mu.Unlock()
	var count [served + 1]int
	for _, name := range r.expected {
		count[r.outcomes[name]]++
	}
	most, all = 2*count[untried] <= len(r.expected), count[untried] == 0
	return r.served || all && 2*count[servedBlank] >= len(r.expected), most, all
}

// isStranded reports that most steady peers have been tried, in vain.
func (r *readiness) isStranded() bool {
	caughtUp, most, _ := r.state()
	return !caughtUp && most
}

func (r *readiness) isDone() bool {
	select {
	case <-r.done:
		return true
	default:
		return false
	}
}

// await reports whether the node caught up before ctx ended.
func (r *readiness) await(ctx context.Context) bool {
	var stragglers <-chan time.Time
	for {
		select {
		case <-ctx.Done():
			return false
		case <-stragglers:
			return true
		case <-r.changed:
		}
		switch caughtUp, most, all := r.state(); {
		case caughtUp && all:
			return true
		case caughtUp && most && stragglers == nil:
			stragglers = time.After(stragglerWait)
		}
	}
}

func (f *Feed) awaitReadiness(ctx context.Context) {
	if f.ready.await(ctx) {
		var b kv.Batch
		b.Set(tableKey(tableCaughtUp, nil), nil)
		f.disk.WriteSync(&b)
		close(f.ready.done)
	}
}

func (f *Feed) isBlank() bool {
	_, caughtUp := f.disk.Get(tableKey(tableCaughtUp, nil))
	return !caughtUp
}
