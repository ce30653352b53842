package road

import (
	"context"
	"sync"
	"time"
)

const tick = 50 * time.Millisecond

// patience measures a wait in this node's own ticks. A node that is paused or short of CPU gets
// fewer of them, so it does not take its own delay for the log's.
type patience struct {
	length time.Duration

	mu    sync.Mutex
	began time.Time
	ctx   context.Context //nolint:containedctx // The waits that begin within a tick share it.
}

// begin returns a context that ends once the wait is over.
func (p *patience) begin() context.Context {
	p.mu.Lock()
	defer p.mu.Unlock()
	if p.ctx == nil || time.Since(p.began) >= tick {
		ctx, end := context.WithCancel(context.Background())
		p.ctx, p.began = ctx, time.Now()
		afterTicks(int(p.length/tick), end)
	}
	return p.ctx
}

func afterTicks(n int, do func()) {
	if n == 0 {
		do()
	} else {
		time.AfterFunc(tick, func() { afterTicks(n-1, do) })
	}
}
