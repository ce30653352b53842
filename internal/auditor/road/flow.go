package road

import (
	"context"
	"sync"
	"time"

	"keelstone.example/treepollen/head"
	"keelstone.example/treepollen/internal/machine/clock"
	"keelstone.example/treepollen/internal/shared/directory"
	"keelstone.example/treepollen/internal/shared/hop"
	"keelstone.example/treepollen/internal/shared/receipt"
)

// gathering collects values, so that those which come close together share a message or a signature.
type gathering[V any] struct {
	added  clock.Signal
	mu     sync.Mutex
	values []V
}

func newGathering[V any]() *gathering[V] { return &gathering[V]{added: clock.NewSignal()} }

func (g *gathering[V]) add(value V) {
	g.mu.Lock()
	defer g.mu.Unlock()
	g.values = append(g.values, value)
	g.added.Raise()
}

// run gives use what has gathered, at most once in pause, until ctx ends.
func (g *gathering[V]) run(ctx context.Context, pause time.Duration, use func([]V)) {
	// The short sleep lets the rest of a message catch up with its first head.
	for g.added.Wait(ctx, time.Hour) && clock.Sleep(ctx, pause/16) {
		g.mu.Lock()
		values := g.values
		g.values = nil
		g.mu.Unlock()
		if len(values) > 0 {
			use(values)
			clock.Sleep(ctx, pause)
		}
	}
}

// window bounds each log's heads that have left an inbox and are not done with. The rest wait
// there, where senders take turns, so a slow log holds up only its own heads.
type window struct {
	inbox *hop.Inbox
	// size is the room for one log in the whole network. Each auditor has its part.
	size int

	mu   sync.Mutex
	open map[head.LogID]int
}

func newWindow(inbox *hop.Inbox, size int) *window {
	return &window{inbox: inbox, size: size, open: map[head.LogID]int{}}
}

// drain gives take the inbox's jobs, one at a time, while their logs have room. take must see
// that leave is called.
func (w *window) drain(ctx context.Context, d *directory.Live, take func(job *hop.Job, leave func())) {
	for ctx.Err() == nil {
		part := w.size / min(max(len(d.Get().Auditors()), 1), maxParts)
		jobs := w.inbox.TakeWhere(1, func(log head.LogID) bool { return w.add(log, 0) < part })
		if len(jobs) == 0 {
			w.inbox.Arrived.Wait(ctx, time.Hour)
			continue
		}
		log := jobs[0].Head.LogID()
		w.add(log, 1)
		take(jobs[0], func() {
			w.add(log, -1)
			w.inbox.Arrived.Raise()
		})
	}
}

// maxParts keeps a window in a large network wide enough for the time that a log takes.
const maxParts = 80

func (w *window) add(log head.LogID, n int) int {
	w.mu.Lock()
	defer w.mu.Unlock()
	w.open[log] += n
	return w.open[log]
}

// ending returns the done that ends a job.
func ending(job *hop.Job) done {
	return func(r receipt.Receipt, ok bool) {
		if ok {
			job.Finish(r)
		} else {
			job.Drop()
		}
	}
}
