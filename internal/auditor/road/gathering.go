package road

import (
	"context"
	"sync"
	"time"

	"keelstone.example/treepollen/internal/machine/clock"
	"keelstone.example/treepollen/internal/machine/must"
)

// linger lets the rest of a frame catch up with its first head.
const linger = 5 * time.Millisecond

// gathering collects values, so that those which come close together share a sync or a signature.
type gathering[V any] struct {
	added clock.Signal
	// busy has a token for each batch that is under way.
	busy chan struct{}

	mu     sync.Mutex
	values []V
}

func newGathering[V any](batchesAtOnce int) *gathering[V] {
	return &gathering[V]{added: clock.NewSignal(), busy: make(chan struct{}, batchesAtOnce)}
}

func (g *gathering[V]) add(value V) {
	g.mu.Lock()
	defer g.mu.Unlock()
	g.values = append(g.values, value)
	g.added.Raise()
}

// isBehind reports whether the next batch must wait for an earlier one.
func (g *gathering[V]) isBehind() bool { return len(g.busy) == cap(g.busy) }

// run gives use what has gathered, at most once in pause, until ctx ends.
func (g *gathering[V]) run(ctx context.Context, pause time.Duration, use func(context.Context, []V)) {
	var running sync.WaitGroup
	defer must.Wait(&running)
	for g.added.Wait(ctx, time.Hour) && clock.Sleep(ctx, linger) {
		g.busy <- struct{}{}
		g.mu.Lock()
		values := g.values
		g.values = nil
		g.mu.Unlock()
		if len(values) == 0 {
			<-g.busy
			continue
		}
		running.Go(func() {
			use(ctx, values)
			<-g.busy
		})
		clock.Sleep(ctx, pause)
	}
}
